# A node erased saved batches from its own log, when its disk came back

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** A node died with two batches that had not left it. At the next start its disk was not mounted, so it recovered from its peers and saved another. When the disk was back, the node logged a warning
and deleted the segments, which held the only copy of those batches (P5).

**Cause.** A log that ends in blocks which the stream went on without was reset and fetched anew. Nothing kept the files, as a start does that finds no manifest.

**Fix.** That cut now says that its segments are to be kept, and each sync, also after a crash, renames them to `*.lost-*` in place of removing them. An alarm names `tallyrun resubmit`.

**Tests.** `ReplacedBlock.OnADiskThatComesBack…`, `Orphans.AreMadeOfALogThatIsSetAside…`.

**Cost.** The whole old log stays until the operator deletes it, and `verify` exits with 1 meanwhile. On a disk that is over half full the recovery may wait for that room. The alarm names only where the old log ends: the node has not looked for where the two part.

## After a trim

**Found by** the developer of that fix, in a test. If the disk came back only after the stream had been trimmed beyond it, no seal contradicted it. The node jumped to the floor, and deleted the same batches.
Before such a jump it now asks its peers for its cutoffs, which delays that recovery by about a second and up to a lease, and keeps the log if one excludes its last block. The test is `LateDisk.…`.

## What is left

A recovery that has waived a member leaves no cutoff, and one can lapse or go unheard. Such a late disk then looks like any old copy whose batches were all delivered and trimmed, and is erased with a warning.
Keeping every such log would mend that, and have `verify` fail after each restored backup. That was not built. The test is `KnownIssueOfALateDisk.…`.
