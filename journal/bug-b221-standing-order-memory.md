# B221: an order that stood kept taking memory

**Found by** outside tests of 0.6.0, by reading. The other parts of B221 are [the API's bounds](bug-b1-flood-passes-memory.md) and many producers.

**How it could show.** While commits go on and no cut comes, as until the governors resume the order, each node kept 16 bytes for each block, outside its memory limit. That is 8 GB a day among sixty busy members.
[Marks](bug-b160-equal-counts.md) had made it 24.

**Cause.** A proposal may name any height, and a cut needs the stream's count of batches there. So `order::Testimony` kept the count after every block beyond the last cut.

**Fix.** It keeps counts and marks only for the latest blocks, in a sixteenth of the memory for custody. Whether a slot is worth a cut needs less: the stretches of blocks that have batches, and the heights of requests.
If a decided cut needs an older count, the rule stops before that cut, and the transcript reads that one block again. Nothing above the last stored cut is trimmed, so the block is there.

| option | why not |
| --- | --- |
| Give the rule no more blocks than fit. | The entries that let an order go on lie at the ends of the streams. |
| Refuse batches once so many are unordered. | An order that stands would stop all saving within minutes. |

**Tests.** `Scene.AnOrderThatStandsTakesNoMoreMemory`, `ARuleThatKeepsFewTotals.GivesTheSameCuts`, and `OneOrder.HasTheSameDigestsAtANodeThatHadNoRoomForItsBacklog`.

**Cost.** A node that works through a long backlog reads up to one more block of each stream for each cut. If that block is damaged, the order there waits until it is mended, as after a restart.

## What is left

A block without batches between two that have some still takes 16 bytes until the next cut, and each new word or proposal of a voter takes more. Honest voters write few while the order stands. A hostile one could write many.
