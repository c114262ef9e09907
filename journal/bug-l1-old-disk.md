# L1: an old disk passed for the current one

**Found by** the outside review of 88358b7.

**How it showed.** Among three, a backup of any age and one peer down were enough: a batch that a majority had held was replaced, and two ledgers differed.
At any size a fresh snapshot did it, while the holder of the tail was away. Newcomers counted as witnesses of a member that they had never heard.

**Cause.** A start went on when a majority showed nothing newer. [That cannot be safe](short-rewinds.md): a copy looks like the disk after a crash.

**The fix.** A start hears every member, unless it [proves that its disk is the last](../docs/custody.md#the-mark): by a clean stop, or by a mark
that dies with the boot, and in either case by peers who vouch that they know of no later run. `src/custody/starting/continuity.h` has the rule, and `model/old_disk.pml` checks it. Four things came out of the design.

- *A start that dies before it settles must not use up its vouchers,* or a crash loop ends in a wait for everyone. So a peer vouches through a chain of such starts, and the mark
  carries the proof that the first of them had. A mark that counted for itself would launder an old copy by one crash.
- *The mark breaks a tie.* Otherwise a planned restart among three would wait where a `kill -9` does not.
- *An image of a formatted disk is an old copy too.* Formatting counts as a clean stop, for which its elders must vouch.
- *A newcomer waits for its own first start,* and not for each origin's word: it must also get a dead member's stream. Over half of its elders then know of it. From four elders on,
  two of those are not the origin. With fewer it may be one, and a second fault, the loss of that member's disk, can hide the newcomer. Asking for two would have stopped three members, of which one is dead, from taking a fourth.

A machine that is put back with its memory never starts. It keeps what is left of its lease, and no rule can prevent that while a receipt needs no second member. But it
used to get a new lease too, once its counter had caught up. Now a peer hands back the later attestation, and the node recovers.

`Evidence::is_news` still ignores a later start with a lower counter. That no longer matters: a peer that knows such a start does not vouch.

**Found afterwards.**

- *A backup of the whole machine has the mark too,* and put it back with the disk. The mark now names its boot and its inode, and its two times must agree (`SlateFile.IsEmptyIf…`).
  A copy that is written over it in the same boot, with a new time, still counts.
- *A waived witness cannot know of the start that waived it,* and vouches for a copy from before. Within one boot the mark of that start now gives the copy away
  (`OldCopy.OfAStoppedNodeIsGivenAway…`). After a boot it did not.
- *So the witnesses had to go.* A clean stop used to name its live peers, and over half of those had to vouch. But a later run needs only half of all peers for its lease, and can waive the rest.
  Now over half of *all* peers must vouch, or half and the mark, and one of those knows every run that has saved (`OldCopy.…ThoughAWaivedMemberVouchesForIt`). Nothing is named or stored any more.
  A start that waits likewise spreads its log only once half of its peers know of no later run, and not on one word (~~OldCopyOfALostBlock.…~~).

**One unheard start broke the chain.** Found by a tester of the core. A claim named only the start before it. So if a start was heard, and the next died unheard, no peer vouched for the third,
and beside a dead member the node saved nothing more. A claim now names the last five starts since the run, and the last that a peer vouched for, which the disk learns 31 ms after the answer.
`model/vouchers.pml` shows that this vouches for no start that the rule does not allow, and finds the old bug. The tests are `CrashLoop.…`. It changes the note and the memory,
and costs a start that waits one more write.

A peer still ceased to vouch if it missed five starts in a row, and the one that it had heard last was not the last that the disk knew to be vouched for. No note has room for more starts. So 384 earlier ones
are now kept beside the mark, and after so long a loop a start lets each peer speak first, and names the start that this peer knows: `LongCrashLoop.…`. That costs such a start a heartbeat, or two exchanges if the peer
has looped too, and then one of the two may still not vouch. A boot forgot those starts, and a page held no more. So all of them now also go to a record of their own, `attempts`, until a start settles.
A copy of the disk may have that list, but it names only starts that never settled, and so no run: `OldCopy.FromALongCrashLoop…`. From the sixth start of a loop on, each costs one more write, of up to ten bytes for each start so far.
An older program ignores the record.

## What cannot be mended

Take three members, and a node m0 whose process has died on machine A.

1. Nothing else has happened, and m2 is out of reach. m0 starts on A, and hears m1.
2. m0 has meanwhile run on machine B, where m1 was out of reach and was waived, and has saved a batch that m2 holds. Now m2 is out of reach. m0 starts on A, and hears m1.

Machine A and m1 have seen the same in both. P18 demands that the first goes on, and P33 that the run on B could. So the second goes on too, and forks; that is reported when m2 is back.
The same holds for a start that only spreads its log, which it must after a loss of power. It takes two halves of the peers that do not meet, so a network of odd size, and a waiver of a whole half.
SPIN finds this story with `WAIVE MACHINES=2 PEERS=2`, and none with one machine. `restart_needs_everyone` gives up P18 instead.

Time could tell the two apart, if a mark expired and such a waiver took effect only after that. But that too gives up P18, for every node that was down for longer, and makes each such waiver wait as long.

## Tests and cost

**Tests.** `OldCopy.…`, `Newcomers.…`, `Reverted.…` and `MinorityAbsent.…` in `src/engine/old_disk_test.cpp`. The fault simulator draws planned stops, moves to another machine, and copies of both
running and stopped nodes, and no longer excuses a rewind that no witness could notice.

**Cost.** While a member is absent, these now wait for it or for a waiver:

| start | waits |
| --- | --- |
| after a loss of power, a crash of the kernel, or a crash of a container that takes `/dev/shm` with it | always. Until then it does not resume named consumers either |
| after a planned stop and a reboot | if half of its peers are absent: one of three members, or two of five. At even sizes, only if no majority is left |
| after a planned stop in the same boot | if under half of its peers are there and have known its last run |
| the first | if half of its elders are absent: one, when three members are founded or two take a third |

A restart in a network of odd size no longer waits a lease for the absent half. Each sync of the origin log costs a write of about a hundred bytes to memory. A claim has up to seven more numbers, an answer one more
byte, and the `custody` record one more section.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
