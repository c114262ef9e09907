# Checking the fixes for ten losses and wrong answers

**The problem.** Ten bugs that lost data or gave a false answer had been mended, each with a test by its author. A fix tends to cover the case that showed the bug, and not its neighbours.

**Method.** A reader who had written none of the code read each fix, and ran variants of each bug on real processes: default settings, loopback, a network namespace for each script, and a busy machine.
The variants used the command and the Python library. The C++ library was exercised only through the command. They ran without load, which is [the audit's](../tests/audit) job.

## Runs

| commit | what | result |
| --- | --- | --- |
| 627ad2ce | 41 scripts that had each shown an earlier bug | 38 pass as they are, and 2 once adapted. The full btrfs disk still shows, as known |
| 627ad2ce | 16 scripts of new variants | the findings below |
| 7da14cb9 | the Python library, both examples and 83 shipping tests of a2d779ac, against the new program | all pass |
| 45e969de | the 41 scripts, as adapted, and 10 variants, among them those of the first five findings | all pass but the btrfs disk and the overflow user, whose script passes since its fix |

One adapted script had forked a stream by a waiver that is now refused, and now uses a snapshot. The other took `status --wait` to mean "can save", and now submits a batch.

## Found and mended

Each test was seen to fail before its fix. Of the last finding, only the script was.

| what happened | fix | test |
| --- | --- | --- |
| A member that held nothing of a stream came back after `roster floor`, and jumped at once. Its consumer lost ten batches that live peers held | It first asks them for a lease. If the gap is real, it then has a short copy like theirs | `EmptyCopy.…` |
| `sys.exit(0)` inside `with Producer` ended with status 0, and 156 of 500 batches saved | Such an exit waits and raises like any other | `test_a_successful_exit_…` |
| A `Subscribe` that created a consumer ahead of the node failed, unless its start was the beginning. It left the consumer at batch 1, which then repeated | Every start enrols it in the same way | `Opening.OfANewConsumerAhead…` |
| `tail --consumer` was silent while every commit was refused, as when the node had 64 other consumers | It says so | `test_it_says_so_when_…` |
| Just after a cut, two members of four removed both others, since those still counted as live | `roster apply` has the members asked anew | `HalfANetwork.DoesNotCount…` |
| For up to a tick after a jump, readers were still told `INCOMPLETE` (the fault simulator's seed 265) | The fault ends with the jump | `SoundCopy.OutlastsAFloorBeyondItsEnd` |
| A node that ran as `nobody`, the overflow user, in a user namespace took every unmapped user for itself, and served them | That user is never served without TLS | `LocalUser.PassesOnlyAs…` |

`tail --consumer` into a file that filled up left part of a line there, to which the next run appended. It now takes that part back. A script showed the bug, and `test_a_file_that_fills_up_…` came with the fix.

`SkippedBatch.…` and two tests of `ForeignFloor` had relied on the jump at once to set their scene. They now withhold the batch, and assert the same.

## Found and not mended here

The first four are [known issues](../docs/known-issues.md). `src/engine/open_losses_test.cpp` shows the first, the second and the fourth.

- **A removal does what the waiver did.** Three of five hold a batch. Its origin loses its disk, and the governors remove the two other holders, which are only stopped. The batch is replaced. The node's advice now says what a removal gives up.
- **Two lost disks defeat the limit on waivers.** Of those three, the origin goes back to a fresh snapshot, one is wiped, and the third is waived. The stream forks, with an alarm. The wiped member counts as heard.
- **A floor can stop an origin for a retention.** A wiped origin's tail is damaged at its only holder. The waiver is refused, and the log advises a floor. That leaves a majority with short copies, so the origin is `not_replicated`.
- **After `close --trim`, a node that loses its replicas does not fetch that stream again,** though its peers keep it. Its consumer gets `TRIMMED`.
- **A process that has the node's group only from its service manager is refused,** since the node goes by the user database.
- By reading alone: without TLS, a client does not check who listens on the node's port while the node is down.
- A consumer that began ahead of its node is told that the disk "was lost or rewound, or may have been". The advice that follows is right.

## What held

Waivers one by one, repeated and after restarts, on a snapshot and on a formatted and an empty disk. A floor, then damage, a retention of a second and a kill, under a consumer. Commits at 0, at 2⁶⁴ − 1, behind and ahead, with and without `rewind`.
`tail` into a full, closed or read-only file. Health after pauses, polled every 10 ms. A newcomer's retries after two lost disks, with the old library and the new.
Another user on TCP and on a Unix socket, and in the node's files. A consumer's owner across a kill and a lost disk.

## The tests that the fixes changed

Each reversed expectation follows a change that users were meant to see, and the audit's promise 40 and the simulator's rule against early trims are stricter. These are looser:

- The simulator's operator forces the waiver of a damaged tail's holder. No real operator can, so the simulator does not see the third finding above. The tests of obstruction and liars end by that forced waiver too.
- The simulator excuses `INCOMPLETE` whenever a floor lies beyond the copy, even if a peer could supply the gap.
- The audit's `waive_in_vain` does not look at the answer to its waiver. It would notice only the fork that follows.
- *Overruling.KeepsValidWhatEitherOfTwoNewcomersWithOneIdHasSigned* no longer has two keys under one producer's id, which rosters of a2d779ac can.

Two more were looser, and are restored: the checks that a stream is not `stalled` exclude `invalid` again, and the test of silent rivals is back.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
