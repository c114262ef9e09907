# A reader of new batches skipped some in silence

**Found by** an outside test of the core, with wrong clocks and reboots.

**How it showed.** A reader called with `START_NEW` at a node that had just started, and that heard its peers two seconds later. It got none of the batches that were saved in between, and no fault.
After a plain restart that took clocks that differ. After a reboot or lost replicas it took nothing.

**Cause.** Such a node learns where the streams stand only after the call. [The earlier fix](bug-early-answers.md#after-a-plain-restart) told old batches from new by comparing its wall clock with the origin's, and after a boot did not try.
The same mistake was in the stream of a member of which the node learned only during the wait.

**Fix.** Each voter remembers, by its monotonic clock, when each commit point stood where (`engine/timeline.h`). The node asks how far the streams were committed so long ago (`engine/hindsight.h`).
A reply counts only if that age still reaches back to the call when it arrives, so delay cannot hide a batch. The node takes the most that more voters name than may lie.

| option | why not |
| --- | --- |
| Begin at the node's own end | It gives all that the node has missed as new, which is B59. |
| Correct the stamps by the origin's offset | The origin may be dead, or its clock may have stepped. |
| Refuse until a report is there | The libraries call again, and skip the same batches. |

**Tests.** `AnEarlyReader.…`, `Timeline.…`.

**Cost.** Two kinds of message, one more round trip for such a reader, and up to 4 kB a stream at each voter, or 256 kB in all.
The reader may also get batches from about a round trip before its call. In a busy stream it is more by a part of its wait: under a quarter up to 64 members, and coarser beyond.

## A bug in the fix

An outside test of it rebooted a node whose copy ended in an orphan. The reader was placed at that end, and got `OTHER_HISTORY`, as it already did after a plain restart. If the copy has been truncated, the commit point at the call now takes that end's place.
Tests: `Opening.OfNewBatchesAtARebootedNodeSkipsNoneThatReplaceItsTail`, and its twin for a restart, which used to expect the fault and now expects the batches.

## What is left

If too few voters have run since before the call, nobody knows. The reader then begins at its node's own end, and gets what that node had missed. If that node has lost its copy, the call is `UNAVAILABLE`, as during a recovery.
