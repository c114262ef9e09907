# Trying to break watermarks, the single sync and standbys

A second reader attacked what 0.5.0 had changed, on real processes and in the fault simulator.

## On real processes

Five members and a standby ran with a retention of a second, on disks that forget what is not synced, and whose syncs take 4 ms. So the manifest carried blocks.
Faults came one after another: power losses, also of two nodes and during a start; a power loss and then a flipped bit at the end of a segment or a manifest; pauses; wiped disks; and each way of stopping the node in service.
Six producers and five named consumers ran meanwhile, two of them in fits and starts.

| bound | seconds of faults | receipts | `TRIMMED` |
| --- | --- | --- | --- |
| none | 100; 150 | 15,707; 29,049 | never |
| the governors', 3 s | 100 | 15,827 | 19 times, never within the retention and the lag |
| one operator's, 3 s | 90 | 15,995 | 4 times, likewise, and only for its consumer that is not exempt |

Every batch with a receipt was read at that place, and no reader skipped one unawares. The runs of 100 s had no place for the mark, so each start counted as a reboot.
The standby took over only a few times. Readers' shares were only read, not run.

## "Too late" for batches that all had kept

Seed 8000356. A reinstated member [announces](../docs/custody.md#trimming) as much as the voters, since some may have signed floors without it. It took what they had announced *when it asked*.
A member that came back two retentions after its roster was therefore refused holds on a whole retention of batches, which everybody had kept for it. Nothing was lost, but a ledger would have gone to the archive for nothing.

Only watermarks from before that roster can pass it. So each voter now notes what it had announced when it heard of the last admission, stores that, and says it in the same field. `ALateReturn.…` tests it.
The first version still failed on that seed: a voter that was itself new announced more in the tick before it took the note.

Voters of 0.5.0 say too much, as before. So does one that has lost its disk since, and all do once a later member is admitted.

## Excuses of the oracle

| it excused | now only |
| --- | --- |
| a trim past the lag of any roster in the chain | if a voter had that roster while the block was past it. Storms now withdraw a lag, too |
| any "too late" at a harmed node that was ever declared current | for a stream that the commit does not name, and whose position that disk had lost |
| a lost floor, once any member had lied | if the liar votes, and fewer than a weak quorum of honest members stand at or beyond it |

No seed failed by these. No bug was planted to show that they catch more.

## Fresh seeds

| seeds | build | failed | met a stated limit |
| --- | --- | --- | --- |
| 3,000 between 9000001 and 9003500 | 30512dfe | 2 | 61% |
| 700 between 9100501 and 9101500 | the same, with a budget of 1 to 3 gaps | 3 | 58% |

| seed | cause |
| --- | --- |
| 9000987 | [An unproven floor](bug-unproven-floor.md), between two members that both lost their disks. |
| 9002413 | A member past the longest lag got blocks after the others had trimmed them, and gave them up before its consumer had passed them. It could not learn that they were committed, so no consumer ever could pass them. The oracle now counts that as a limit. |
| 9101141, 9101364 | The simulator's forger did not keep to the budget. |
| 9101390 | [Floors of a lost history](bug-unproven-floor.md#floors-of-a-lost-history-went-on-counting) passed to new blocks. |

Seed 164 then met a withdrawn lag. A node jumped to the floor at the end of a closed stream, and never saw that block commit. A reader of commits, which stood before the gap, waited for good and was told nothing.
It is now told `TRIMMED` whatever the commit point is: `AJump.…`.

Seed 7000582, which froze on 8150deb5, passes on later builds. That proves nothing, and it was not traced.
