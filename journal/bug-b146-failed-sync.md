# B146: a failed sync counted as a vote

**Found by** outside tests of 0.6.0, on ext4 over an exhausted thin volume.

**How it showed.** A write to the replicas and a sync failed together. The node voted for a block that never reached its disk, and the batch was lost later with one other disk.

**Cause.** After a failed write the appender syncs the segment, while the committer may be syncing the same open file. Linux reports a failed writeback once for each open file. If the appender was told, the committer was not, and raised what is durable.

**Fix.** `File::sync` is no longer virtual. Syncs of one file take turns, and all that follow a failure fail too. So the rule holds for every file, and the simulated disk runs the same code.

| option | why not |
| --- | --- |
| Look at the store's latch again after the sync. | The appender may have its error, and not have noted it yet. |
| A descriptor for each thread. | It mends only these two callers, and the simulated disk would not show it. |

**Tests.** `AFailedSync.…`; both fail without the fix. The outside script no longer shows the bug.

**Cost.** A lock that only a failed write contends for. It was not timed.

## On NFS

**Cause.** There a *write* that meets a full disk or a quota may be handed the error of an earlier writeback. The store takes that for a full disk, which has changed nothing. The next sync then passes, and promises the earlier bytes.

**Fix.** On NFS, or if the file system cannot be told, a file that is written has a second descriptor that only syncs. Linux tells each open file once, so that one still has the error.
To take every refused write for a failure would have stopped a node whose disk is merely full. A flag that the write sets has the same window as the latch above.

**Test.** `ADisk.FailsTheSyncOfBytesWhoseErrorALaterWriteHasTaken`, which fails without the fix. A filter has the kernel answer as we read NFS to do. **No real NFS was tried:** the test machine's kernel has none.

**Cost.** One `fstatfs` for each file that is opened for writing. On NFS also a descriptor, and a second sync that has nothing to write.
