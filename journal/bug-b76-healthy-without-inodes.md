# B76: without inodes a node refused every batch, and said that it served

An outside test of everyday use filled the inodes of the origin log's file system. Each refusal made the state `disk_full` for a moment only, since the disk's gauge counted bytes.

A file system without a free inode now has no free bytes, so status, health, the alerts and trimming all treat it as full. A node therefore refuses batches a little earlier: they might still have fitted into the open segment.

Test: `test_a_disk_without_inodes_is_full`.

## A user's quota

`statvfs` does not see that either, so the state was `disk_full` only just after a refusal. That was read from the code.
After any `EDQUOT`, a store now has no free bytes until it can allocate a trial file of 1 MiB. `quotactl` would need the device, and knows nothing of a network's file system. The file was nameless at first, which NFS cannot do. It now has a name for an instant.

Test: `ADisk.HasNoRoomWhileItsUsersQuotaIsUsedUp`, in which a filter has the kernel give that error, and refuse nameless files. No real quota or NFS was tried.
