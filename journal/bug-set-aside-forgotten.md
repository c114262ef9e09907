# A restart ended the alarm for batches that were set aside

**Found by** an outside test of operations.

**How it showed.** After a restart `TallyrunBatchesSetAside` resolved, and no log named the file, though its batch was in no stream.

**Cause.** The alert reads a counter of the process.

**Fix.** A start raises the alarm again for such files. Each of the node's own stream counts as one batch, since the file does not say how many were refused.

**Test.** `Orphans.ThatAreSetAsideRaiseTheirAlarmAgainAfterARestart`.

**Cost.** None. The alert ends with the first start after the files are deleted.
