# A block of epoch zero kept its stream frozen

**Found by** the fault simulator, with seed 562 of f75f6daf.

**How it showed.** A hostile origin's stream stayed frozen after a revocation, though every honest voter held the same blocks. A removal did the same.

**Cause.** Its first block named epoch zero, which to a voter means that the epoch is not known yet. Nodes stored it, and could then neither vote for it nor set a boundary at it.

**Fix.** Such a block is refused, as one of too high an epoch is. No release has signed one.

**Test.** `AStandstill.DoesNotComeOfABlockThatNamesNoEpoch`.
