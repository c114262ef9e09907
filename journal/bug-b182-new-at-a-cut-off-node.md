# B182: a new reader at a node that is cut off got old batches

**Found by** outside tests of 0.6.0.

**How it showed.** `tail --from new` began at once at a node that had been cut off for half a minute, and later printed all that the others had committed meanwhile.

**Cause.** A node that had once caught up was sure of a stream's end without a report of the voters.

**Fix.** It is sure only while it is in touch, or of its own stream if no other node can write that. Otherwise the reader waits, and the voters later say how far the stream was committed at the time of the call, as after a restart.

**Test.** `ANewReader.GetsNothingOldAndMissesNothingAtANodeThatIsCutOff`, and the outside script.

**Cost.** Such a subscription now waits until its node hears a majority.

## What is left

A node counts as in touch for one lease after the cut, and a reader that begins then may get the batches of that lease. It misses none.
