# H9: full disks that never emptied, and one disk that stopped the other

**Found by** the outside review of 88358b7.

**How it showed.** An origin log that filled before its first trim was never trimmed, nor were full replicas on btrfs. A stalled replica disk stopped saving, and status blamed the origin log.

**The cause.** Trimming must first write a floor and the manifest. No room was set aside for the origin's floor, and btrfs needs room even to overwrite. One executor did the upkeep of both stores.

**The fix.** Both stores reserve their record of floors. Blocks leave the last of a disk free: from 512 KiB to 16 MiB as the store grows, since btrfs reported 4 MB as free
that it could not hand out. Each disk has its own executor, and status names a replica store whose upkeep has stood still for a lease.

On btrfs that was no guarantee: another program, or a compaction, could take the very last of it. On a full one of 120 MB, of fifty overwrites of a small file none succeeded; nor with the
`NOCOW` mark on 512 bytes, which live in the metadata; but all fifty with the mark on 4,096 bytes. So the manifest and the records are now kept so (`File::keep_in_place`). And btrfs hands out a removed
segment's room only after its next transaction, so a store that is short of room forces one. A spare file that is deleted in need was the other way, but whatever filled the disk can take that room too.

A file system that can overwrite nothing in place, as ZFS, still needs room that is reserved for the store.

**The tests.** `Archives.EmptyACopyOnWriteDiskThatSomethingElseHasFilled`, `Archives.DoSoAlsoIfTheirFilesWereCopiedThere`,
`DiskTrouble.AnOriginLogIsCalledFullWhenOnlyTheRoomThatIsSetAsideIsLeft`, `DiskTrouble.AnOriginLogThatSomethingElseFillsBeforeItsFirstTrimIsTrimmed`, `Archives.LeaveTheLastOfADiskToRecords` and `DiskTrouble.AStalledReplicaStoreIsNamedAndStopsNoSaving`.

**Found afterwards.** A file system that tells no size, as ramfs and some of FUSE's, counted as full, and took no block at all: `PosixFileSystem.DoesNotCallAFileSystemFullThatTellsNoSize`.

A disk at rest is visited half as often, which also halved the pace at which refused reads were repeated. Such a disk is no longer at rest: `DiskTrouble.ADiskIsVisitedHalfAsOftenUnlessItIsFullOrRefusesToRead`.

A tester of this fix found that both disks still shared the threads that read. When reads of the replicas hung, nobody could fetch the node's own stream, and it stopped saving, with the blame on its peers.
The origin log now has its own readers, and each peer its own queues for them: `DiskTrouble.ReadsOfTheReplicasThatHangKeepNobodyFromTheOriginsOwnStream`. Each disk has half of the threads, and at least one.
Reads that hung also kept all the room for repairs. After three seconds they now give it back, and until they end the node answers "busy" for that stream or, if reads of two streams hang, for all but its own.
A second reader found that at first one such read was enough for all: `SlowReads.ThatHang…`. And a tester with a hostile member found that 20,000 requests of one byte passed for a hung disk,
since the three seconds included the wait in that member's own queue. All were then refused for 48 s, which was [H12](bug-h12-members-occupy-threads.md) again. They now count from when one of that member's reads last ended: `SlowReads.InOneMembersQueue…`.
A peer's allowance for questions is still one for both disks.

**The cost.** On btrfs, a transaction for each segment that is removed while under 64 MiB are free. That room, one thread, and one `statvfs` for each append. No format changes.

## What is left

That btrfs holds 41 MB, where ext4 holds 110. So 130 MB take it three retentions, 92 s, since a node keeps each batch for one from when it got in. A btrfs of 186 MB gets through them within
the 55 s that the trial allows, as ext4 does. Those sizes were measured before [the reserve](bug-two-full-members.md) took its present size. The test is `KnownIssueOfASmallDisk.…`.

**A fix that we undid.** A full node asked the voters how far the streams reached, and counted the retention from when a weak quorum had held a batch. The trial then ended in time.
But a batch could be erased within seconds of its arrival, against P19 and P62, and all others erase it at the same floor. A second reader of the fix showed that on three real nodes with a retention of 30 s.
A reader without a name, which read every 20 s at the full node, was told after batch 51 of 200 that the oldest was 143, and no node had those between any more. Without that fix it reads all 200.
Waiting for the readers that are connected would not do: one that keeps its own cursor may be away for most of a retention, and no node knows of it.
So the wait stays: `ASmallDisk.KeepsEachBatchForAReaderWithoutAName…`.
