# After a fork, a new consumer's commits of other streams failed for good

**Found by** a tester of the promises, on real nodes.

**How it showed.** At a new or wiped node, each commit of a consumer of all streams got `OUT_OF_RANGE` for a forked stream that it did not name (P22). The commits were stored.

**Cause.** A trimmed stream was excused only once the node's copy began at its floor. A forked one does not jump, so an empty copy never got there.

**Fix.** A forked stream that the commit does not name is excused too. Its reader is told of the fork. A commit that names a trimmed place in it is still told that it comes too late, which is true.

**Test.** `Floor.OfAForkedStreamFailsNoCommitOfAnother`.

**Cost.** None.
