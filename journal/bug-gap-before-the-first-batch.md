# `verify` passed an archive that had missed a stream's first batches

**Found by** an outside test of the operator's commands. A suspension cost a running archive the first batches of a quiet member. It reported that once, and then looked as if it had begun later.

**Cause.** A gap was only the space between two parts.

**Fix.** Once an archive has begun, such a stream gets an empty part before its gap. Earlier releases set `begun` [too soon](bug-b16-archive-begun-early.md), so their word for it is not taken.

**Cost.** None.

**Tests.** `test_an_archive_reports_a_streams_first_batches_that_a_suspension_has_cost`.
