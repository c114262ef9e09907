# B194: a replaced disk needed twice the room

**Found by** outside tests of 0.6.0.

**How it showed.** A disk of the documented size was replaced. The node caught up, then filled, and was out of service for most of a retention.

**Cause.** There were two. A node went by its own clock, by which all that it had fetched was new. And a log that comes back behind [a foothold](a-long-log.md) has a few new blocks in each segment, which kept the old ones on the disk.

**Fix.** For one retention after a store was lost, or after its admission, a node also goes by the word of a weak quorum that a block's retention is over. Its watermarks did so already. One of those voters is honest, and has held the block for that long.
The origin log is compacted as the replicas are, once its disk is getting full.

A node that was merely away still goes by its own clock. Its readers without a name have yet to see those batches, and would otherwise have only a round to read them.

**Tests.** `ABusyStream.IsKeptNoLongerOnANewDisk`, `ABusyStream.IsKeptForTheRetentionByANodeThatWasAway`, `RefilledLog.FreesItsOldBlocksThoughNewOnesLieBetweenThem`. The store's model test now compacts both stores.
A test had demanded the further retention. `WipedMember.KeepsWhatItHasFetchedForTheRestOfItsRetention` takes its place, and allows neither an early trim nor a late one.

**Cost.** The record `custody` has one more field, which 0.6.0 drops.

## What is left

A voter tells only of its own clock. So if all but a third of the voters lose their disks within one retention, too few know how old the blocks are, and the new disks hold up to two retentions: `KnownIssueOfManyNewDisks.…`.
The cure is to fetch a weak quorum's ages with the blocks, which takes a new kind of list.
