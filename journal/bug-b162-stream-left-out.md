# B162: a floor at a stream's end left it out of the order

**Found by** outside tests of 0.6.0.

**How it showed.** After `roster floor --at-end` in a quiet spell and a round of restarts, that member's committed batches were in no cut, while the others' were.

**Cause.** The order held back nothing below the governors' floor, though the blocks were intact. A rule that restarts at its stored cut needs them.

**Fix.** Only a hole is trimmed without a cut, with what lies before it. Voters ask for a cut that covers the governors' floor, so that the rest is trimmed too.

If a block really is lost, the other streams used to go on. A resumption could then never name the last cut, since signing takes hours. So a voter whose rule has not reached the governors' floor takes no part, and the order stands as a whole, as its page always said.

**Tests.** `OrderBelowAFloor.LeavesNoStreamOutIfNoBlockIsLost` and `OrderBelowAFloor.StandsAsAWholeAtALostBlockSoThatItCanBeResumed`.

**Cost.** One cut without batches for such a floor. After a lost block that no cut covers, no stream is ordered between the floor and the resumption.
