# B44: a void copy counted as one of the keepers' four

**Found by** an outside test of the admitted limits, and again by seed 1444 of the fault simulator.

**How it showed.** After more disks were lost than the bound allows, a keeper held another history. The next in rank erased the true batches on its word.

**Cause.** A keeper names what it keeps by sequence, and not by hash.

**Fix.** A member claims to keep nothing of a stream that it has halted, or whose proposed checkpoint contradicts the end of its copy.

**A second fix.** A copy still counted until its holder found that out. But a voter on a lost history has come back on an old disk, and can never become current on that stream.
So a node that is not intact claims to keep nothing, unless the origin's proposal lies on its copy. After a reboot, others may therefore keep their copies a moment longer.

**Test.** `ACopyOfALostHistory.CountsForNothing`.

## One rule for releases and copies

The second fix left a void copy's releases counting, and any copy at a member that does not vote, or of a former member's stream. We had not voided the releases of a node that is not intact, since a wiped node with a small disk gets room only through them.
Seeds 1014370 and 1106984 showed both directions: the origin trimmed true batches on a void release, and the holder of a lost history erased it on the keepers' word about the new one.

Being intact was the wrong question. Histories part only where an origin starts. So `Corroboration` doubts a copy from each start of its origin or its holder, until another block commits on it, or the origin has found its commit point on its log.
Meanwhile the node tells of no release, counts as no keeper, and leaves nothing to the keepers, except up to a proposal that lies on its copy. Words that were heard before an origin's start count no more either.
A full node can always ask, so no new circle arises. If the origin is away or starting, any peer's word will do.

**Tests.** `ACopyOfALostHistory.HoldsBackTheTrueOne`, `TheLastCopyOfALostHistory.IsNotErased`.

**A wrong guess.** At first a start erased all words about that stream. A hostile origin that feigned starts then kept a wiped node from its floor, as `SilentLiar.…` showed.

**Cost.** After a start, one question for each idle stream that is not trimmed whole.

While the origin cannot answer, two holders of one lost history can still bear each other out. Only a release that names its block by hash rules that out, and that is a new wire format.
