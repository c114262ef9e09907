# B210: a roster that could not commit blocked its replacement

**Found by** outside tests of 0.6.0.

**How it showed.** Two of four members went back to an earlier release just as the feature level was to rise. The governors withdrew that roster by one with a revocation, at the same node. It never committed, and the revoked key went on saving.

**Cause.** A voter that holds a roster's motion proposes nothing else.

**Fix.** A voter no longer approves of a roster that its own proposal replaces. The ballot already drops such a motion, unless it is locked.

**Test.** `RaisingTheLevel.ThatHasNotCommittedGivesWayToItsReplacement`, and the outside script.
