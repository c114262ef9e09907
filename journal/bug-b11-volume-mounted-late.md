# B11: a node overwrote a volume that was mounted after its start

An outside test of everyday mishaps mounted a data volume over a running node's directories. The node wrote its manifests over the volume's, and the next start erased the only copy of a saved batch.

The lock was on one directory, but files were opened by path. Each store now holds its directory open (`FileSystem::hold`), and opens, renames and removes relative to it. So the volume is never touched. The next sync [finds that its path leads elsewhere](bug-b12-receipts-into-deleted-files.md), and the node reports `disk_failed`. A check before each open would have left a race.

It costs a descriptor for each store. The audit's undo log now also follows `openat`, `renameat` and `unlinkat`. Files in `orphans/` are still opened by path; they have only the check at each sync.

Test: `OnARealDisk.LeavesAloneADirectoryThatTakesItsPlace`.
