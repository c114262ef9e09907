# After a second, lower floor, a batch that was given up counted as held

**Found by** a tester of the operator's tools, by reading.

**How it showed.** The governors set a floor, and then a lower one, made at a node that had less. A member began at the first, and Await said of a batch between the two that all had it (P30).

**Cause.** Members go by the highest floor of the roster's chain. The origin looked only at the newest roster.

**Fix.** It goes by the highest too.

**Test.** `LastResort.CallsNoBatchBelowItHeldAfterALowerFloor`.

**Cost.** None.

## A floor that the origin does not follow

**Found by** a second reader of the fix, on real nodes.

A member had skipped a batch at the floor of a rival roster, or of a void one. It named the end of its copy as usual, and Await said that all had the batch (P8, P30). For a majority, one disk could so pass for two.

Its note already named that floor. The origin now counts no member that names a higher one than it knows, and a member that takes a floor back says so in the same field until its copy is whole.
An origin whose own floor was void counts only members that have the roster which says so. The tests are `ForeignFloor.…`.

**Cost.** Await does without such a member, also for later batches, since it answers for all earlier ones. Once any roster has been replaced or overruled, it does so while that member's copy has any damage. Saving goes on.

`roster overrule` also dropped the loser's floor if the winner had any, however old. The losers then tried to fetch what may be gone. It now keeps the highest: `Overruling.KeepsTheHighestFloorOfEitherSide`.
