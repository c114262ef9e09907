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

## What is left

By a reading of how NFS works, a *write* that meets a full disk or a quota may be handed the error of an earlier writeback, and the next sync then passes. That was not tried. A descriptor that only syncs would close it.
