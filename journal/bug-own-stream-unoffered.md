# A node that restarted alone offered none of its own stream

**Found by** a tester of the clients.

**How it showed.** A node was restarted while all its peers were down. It offered their streams, but not its own, not even batches that all were known to hold.
A few times in a thousand, `Await` for all returned just before the origin itself offered the batch. And a removed node that was restarted never answered a retry.

**Cause.** A node offers its own stream [as far as a peer has synced it](bug-l6-delivered-unsynced.md), and it forgot at each start how far that was. Within one turn of its loop it answered the
waiters first, and offered last. A removed node's start never settles, and only a halted one took up its log without that.

**Fix.** The mark and the memory both say how much was offered. A start that has waited for a lease offers that much, unless it knows its disk to be old. The node offers, and
writes its mark, before it answers a waiter. A removed node answers retries once it has read its log. It refuses a batch as `left` only if its log ends where the roster ends the stream,
since nothing else tells it that its disk is not an old one.

**Tests.** `AllPeersDown.…`, `AwaitingAll.EndsOnlyOnceTheOriginOffersTheBatchToo` and `Removal.AMemberThatRestartsAnswersRetries…`.

**Cost.** A field in the memory and in the mark, which is now also written when a peer has synced more.

## A fault in the fix

**Found by** a second reader of the fix, on real processes.

A removed node on an old disk refused the retry of a saved batch if its producer had been revoked since. It also did if the old log had a lost batch under the same number.
A log that may be old now only confirms what it has, and all else gets `UNAVAILABLE`. The tests are `Removal.AMemberOnAnOldDisk…`.

## What is left

After a loss of power, what was first offered in the last second waits for a peer. To close that, each delivery of the node's own stream would wait for one more sync of its disk.
It has since been [mended](bug-b33-commit-published-unstored.md), at that price.

No fix can do without that sync. In one run a batch is logged, a peer syncs it, the node offers it, and the power fails before its next write. In another the batch is logged, and never leaves.
The disks are the same, and no peer answers. The second must not offer the batch, which is on one disk, so neither can the first.

We tried the sync: the node offered only what its memory had stored. It mends the test. But with 200 batches in turn on simulated disks that sync at once, the node's jobs rose from 432 to 637, since the whole memory is then written
up to 32 times a second beside the log, and its own deliveries took 31 ms in place of 28. A real disk adds its sync to each. Worse, a slow or failed origin disk would then keep from the node's own ledger batches that every other ledger has,
and `Await` for all would have to wait with it. That is a commoner fault than this one, in which the node answers "not offered yet" and nothing false. So we undid it.
