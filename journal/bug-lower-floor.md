# After a second, lower floor, a batch that was given up counted as held

**Found by** a tester of the operator's tools, by reading.

**How it showed.** The governors set a floor, and then a lower one, made at a node that had less. A member began at the first, and Await said of a batch between the two that all had it (P30).

**Cause.** Members go by the highest floor of the roster's chain. The origin looked only at the newest roster.

**Fix.** It goes by the highest too.

**Test.** `LastResort.CallsNoBatchBelowItHeldAfterALowerFloor`.

**Cost.** None.
