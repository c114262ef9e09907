# B45: a halted node erased the only copy of a committed batch

**Found by** an outside test of the admitted limits.

**How it showed.** The node was suspended, and then took the floor of the history that had gone on without that batch.

**Cause.** Trimming knew of forks, but not of a halt at a lost commit. For the same reason such a copy counted as one of the keepers' four ([B44](bug-b44-void-copy-counts.md)).

**Fix.** A halted copy is neither released nor trimmed, and its holder claims to keep nothing of that stream.

The halt has [since been stored](bug-b101-halted-node-gives-no-cuts.md).

**Test.** `LostCommit.IsKeptByTheNodeThatKnowsOfItThoughThatIsSuspended`.
