# The governors' floor passed for everybody's release

**Found by** an outside test of the core.

**How it showed.** After `roster floor`, the origin answered its own lagging consumer's commits with `OUT_OF_RANGE`, though it kept those batches for it.

**Cause.** An origin renews its floor without asking for releases again. It did so for the governors' floor too, if the voters had certified a checkpoint at that place. That made it a voters' floor, which says that every member has released it.

**Fix.** The governors' floor counts as nobody's release. The origin drops the certified checkpoints up to there, and the next floor needs every member as usual.

**Test.** `TheGovernorsFloor.IsNobodysRelease`.

**Cost.** None is known.
