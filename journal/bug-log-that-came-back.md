# A node erased saved batches from its own log, when its disk came back

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** A node died with two batches that had not left it. At the next start its disk was not mounted, so it recovered from its peers and saved another. When the disk was back, the node logged a warning
and deleted the segments, which held the only copy of those batches (P5).

**Cause.** A log that ends in blocks which the stream went on without was reset and fetched anew. Nothing kept the files, as a start does that finds no manifest.

**Fix.** That cut now says that its segments are to be kept, and each sync, also after a crash, renames them to `*.lost-*` in place of removing them. An alarm names `tallyrun resubmit`.

**Tests.** `ReplacedBlock.OnADiskThatComesBack…`, `Orphans.AreMadeOfALogThatIsSetAside…`.

**Cost.** The whole old log stays until the operator deletes it. On a disk that is over half full the recovery may wait for that room. The alarm names only where the old log ends: the node has not looked for where the two part.

## After a trim

**Found by** the developer of that fix, in a test. If the disk came back only after the stream had been trimmed beyond it, no seal contradicted it. The node jumped to the floor, and deleted the same batches.

A first fix kept the log only if a cutoff excluded its last block. But a recovery that has waived a member leaves no cutoff, and one can lapse or go unheard. Such a disk looks like any old copy whose batches were all delivered and trimmed.

**Fix.** So the jump keeps every log, unless one run wrote both its last block and the floor's, or a peer has just supplied that block. **Tests.** `LateDisk.…`.

**Cost.** A backup that is older than the retention and than a restart is kept too, though it may hold nothing that was lost, and takes room until the operator deletes it.
Of a batch whose number is taken and trimmed, `resubmit` can only say that it may be missing.

**Found by** a second reader of that fix: "just supplied" was taken to mean any block in the life of the process. One that had recovered, saved, and then been paused while its member went on elsewhere still erased its log.
Now it must be the log's last block: `LateDisk.IsKeptByAPausedProcess…`.

Since any backup may be kept, such files end in `.aside`, and are a warning at each start and a note of `verify`: nothing in them is lost or false. A lost manifest's files still fail it. If the disk is full, `status` names them.
The test is `Damaged.ALogThatWasSetAsideWhole…`. On three real nodes, with and without a waiver and on a full disk, `resubmit` was run twice, and every node delivered each of the two batches once.
