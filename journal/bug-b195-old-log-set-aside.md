# B195: a late failback filled the disk with the old log

**Found by** outside tests of 0.6.0.

**How it showed.** A member failed back after more than the retention. Its first node kept the whole old log as `*.lost-*`, and saved only half of what was offered until somebody removed those files.

**Cause.** The floor was of a later epoch than the log's end, as after every failover. So nothing showed that the stream had gone on from that end, and all of the log was set aside.

**Fix.** The node's own record of commits shows that for all but the last blocks. Below the voters' floor, it drops the committed part. It sets aside only the segments that hold more, and none if no batch is uncommitted.
Below the governors' floor it still keeps all, since nobody else need have had it.

**Tests.** `AnOldLog.…`.

**Cost.** None.

## What is left

The record of commits lies with the replicas. If those were emptied and the old log was not, all of it is still set aside.
