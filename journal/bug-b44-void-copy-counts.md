# B44: a void copy counted as one of the keepers' four

**Found by** an outside test of the admitted limits, and again by seed 1444 of the fault simulator.

**How it showed.** After more disks were lost than the bound allows, a keeper held another history. The next in rank erased the true batches on its word.

**Cause.** A keeper names what it keeps by sequence, and not by hash.

**Fix.** A member claims to keep nothing of a stream that it has halted, or whose proposed checkpoint contradicts the end of its copy.

**A second fix.** A copy still counted until its holder found that out. But a voter on a lost history has come back on an old disk, and can never become current on that stream.
So a node that is not intact claims to keep nothing, unless the origin's proposal lies on its copy. After a reboot, others may therefore keep their copies a moment longer.

**Test.** `ACopyOfALostHistory.CountsAsNoKeeper`.

## What is left

Its old releases still count: `KnownIssueOfALostHistory.…`. We did not void those too, since a wiped node with a small disk is not intact either, and gets room only through its releases.
A member that does not vote compares no hashes as it starts, so its copy counts as before. So does any copy of a former member's stream.
