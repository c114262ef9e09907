# A hostile origin's feigned starts made a wiped node skip batches

**Found by** the fault simulator: seed 379 of a230ca99, once it ran feature level 2.

**How it showed.** A wiped node took a hostile origin's early floor, and skipped batches that three honest keepers had.

**Cause.** The node passes over the keepers once nothing has come for a lease. The origin could bring that about in two ways, by saying again and again that it had just started.

- Each start reset the count of questions after which [its objection to the true floor lapses](bug-full-node-blames-the-keepers.md#the-higher-of-two-floors).
- Each start began the fetching of its stream anew. The test showed this, once the first was mended.

**Fix.** The node counts its own turns of questions, which no peer can reset. And the lease begins anew with the fetching.

**Test.** `SilentLiar.…`.

**Cost.** Such an origin holds up its own stream at that node for as long as it likes, which limit 19 allows.
