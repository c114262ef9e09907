# A cut went back with a backup that had every block

**Found by** the fault simulator, seed 141 of 0960bb5c.

**How it showed.** A node's replicas were backed up just after they had taken a block. The block committed, and the node gave a cut with it. The backup was put back, and the node's next cut ended a block earlier.

**Cause.** [The mark](../docs/custody.md#the-mark) has the sum of the synced heights, and the backup had as much. So the disk passed for intact, and such a node gives cuts at once. But a cut is made from the record of commits, which had gone back.

**A wrong guess.** A forked member lied in that seed, and we first looked for its word among the voters' answers. It had no part.

**Fix.** The mark also has the sum of the stored commit points. A disk that holds less has gone back, so it gives no cut until it has caught up. It has forgotten no vote, and stays intact as a voter.
Treating every start so would need no mark, but a node would then give no cut after a plain restart until it had heard a quorum.

**Test.** `ACut.DoesNotGoBackWithABackupThatHasEveryBlockButNotTheLastCommit`. With the fix, the seed's trace is the same up to that cut, and passes.
