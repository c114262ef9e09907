# The governors' floor made a node drop committed batches

**Found by** the fault simulator's profile `disasters`.

**How it showed.** A last resort set a floor at a block that its origin had lost, while a quorum went on with other blocks. A node that held those, but had not seen their votes, dropped them and called them void.

**Cause.** Whatever contradicted a floor, and was not known to be committed, counted as an orphan. But the governors' floor can be the orphan.

**Fix.** An origin saves only once its epoch block is committed. So batches of a later epoch that contradict such a floor halt the stream as a fork, and are kept.

**Test.** `Succession.HaltsAStreamThatHasGoneOnWithoutTheFloorOfALastResort`.

**Cost.** None beyond the halt, which nodes that had seen those votes made already.
