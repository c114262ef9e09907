# A node that had trimmed a longer lost history did not halt

**Found by** the fault simulator, with seed 645 of a build between commits.

**How it showed.** Beyond the bound, a stream went on without batches that one node had committed and trimmed. While the new history was shorter, that node neither stored it nor raised an alarm.

**Cause.** A node compared a later epoch's seal only with blocks that it still held. And a voter refuted a block only if it held another of the same height.

**Fix.** The node also compares that seal with the one at its base, and asks the voters. A voter that has committed a later epoch at that height or before refutes it. A weak quorum of those halts the stream, as for any lost commit.

**Cost.** None within the bound. A hostile origin can make a node put one question to the voters in a lease, as before.

**What is left.** A node whose floor rests on the governors alone does not ask, since that floor may itself be an orphan.

**Tests.** `ALongerLostHistory.HaltsANodeThatHasOnlyItsFloor` and `ALongerLostHistory.HaltsANodeThatHasOnlyItsFloor`.

## A flaw of that fix

The asker did not check which epoch an answer was about. In seed 1 of f75f6daf a liar garbled its own question, honest voters refuted that, and it halted itself. An answer now counts only if it repeats the question. Only that seed has shown this.
