# H9: full disks that never emptied, and one disk that stopped the other

**How it showed.** An origin log that filled before its first trim was never trimmed, nor were full replicas on btrfs. A stalled replica disk stopped saving, and status blamed the origin log.

**The cause.** Trimming must first write a floor and the manifest. No room was set aside for the origin's floor, and btrfs needs room even to overwrite. One executor did the upkeep of both stores.

**The fix.** Both stores reserve their record of floors. Blocks leave the last of a disk free: from 512 KiB to 16 MiB as the store grows, since btrfs reported 4 MB as free
that it could not hand out. Each disk has its own executor, and status names a replica store whose upkeep has stood still for a lease.

On btrfs that is no guarantee. In a trial on 120 MB it refused a write before that mark, and was trimmed all the same, with 192 kB left. Another
program or a compaction that takes the very last of it can still keep it from being trimmed until somebody makes room:
`KnownIssue.ACopyOnWriteDiskThatSomethingElseHasFilledIsNotTrimmed`.

**The tests.** `DiskTrouble.AnOriginLogThatSomethingElseFillsBeforeItsFirstTrimIsTrimmed`, `Archives.LeaveTheLastOfADiskToRecords` and `DiskTrouble.AStalledReplicaStoreIsNamedAndStopsNoSaving`.

**Found afterwards.** A file system that tells no size, as ramfs and some of FUSE's, counted as full, and took no block at all: `PosixFileSystem.DoesNotCallAFileSystemFullThatTellsNoSize`.

**The cost.** That room, one thread, and one `statvfs` for each append. No format changes.
