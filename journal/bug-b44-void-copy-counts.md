# B44: a void copy counted as one of the keepers' four

**Found by** an outside test of the admitted limits, and again by seed 1444 of the fault simulator.

**How it showed.** After more disks were lost than the bound allows, a keeper held another history. The next in rank erased the true batches on its word.

**Cause.** A keeper names what it keeps by sequence, and not by hash.

**Fix.** A member claims to keep nothing of a stream that it has halted, or whose proposed checkpoint contradicts the end of its copy.

**What is left.** A copy still counts until its holder finds that out.

**Test.** That seed. No scripted test shows it.
