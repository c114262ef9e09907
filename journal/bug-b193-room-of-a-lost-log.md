# B193: a wiped node's new batches took the room of its lost log

**Found by** outside tests of 0.6.0.

**How it showed.** A fairly full origin log was replaced by an empty disk of the same size. The node saved at once, filled the disk, and could not store the beginning of its log. Its ledger waited there and held the log, so it stayed `disk_full` for good.

**Cause.** Only the replicas were told to leave room for what the log lacks. That was enough while a node saved nothing before it had all, but not with [a foothold](a-long-log.md).

**Fix.** The log's new blocks leave that room too, once the recovery has ended. Until then its appends are the missing blocks. The amount now includes what the store adds to each block, which for small ones is half as much again.

**Test.** `ALongLog.GetsItsRoomBeforeNewBatchesDo`.

**Cost.** Such a node says `disk_full` while its disk still looks empty.
