# An expelled member's stream ended without what only an absent voter held

**Found by** a test that [an earlier fix](bug-removal-beside-an-absent-voter.md#what-it-costs) had to weaken.

**How it showed.** A batch with a receipt had reached one voter, which was cut off for twenty seconds while its origin was expelled. The stream ended before that batch.

**Cause.** The voters waited only two leases for one that had not heard of the removal.

**Fix.** They now propose no end for up to eight leases, some 45 seconds, and give a voter that returns time to supply its blocks. They do not wait so for a suspended voter, or after a planned departure.

**Tests.** `Removal.EndsTheStreamAfterAllThatAnyVoterHadAndCommitsThat` has its twenty seconds again.

**Cost.** While a voter is away, an expelled member's uncommitted batches and its end are read that much later, and `roster apply` returns before the boundary is set.

## Members that do not vote

The voters did not wait for those, so twenty seconds away were enough to lose their batches. They now wait for every member that is not suspended: `AnExpulsion.WaitsAlsoForAnAbsentHolderThatDoesNotVote`.
Among hundreds of members one is nearly always away, so an expelled member's end then comes after the full eight leases.

## Why no longer absence can be covered

Take two runs. In one, an honest holder returns after any time T with a batch from before the expulsion. In the other, a hostile member keeps silent for T, and returns with a batch that the expelled one has just signed for it.
No block shows when it was signed, so everybody else gets the same bytes in both. `AHolderThatStaysAway.…` plays the two.

A rule that delivers the first batch for every T also delivers the second. An expulsion would then never bind beside one liar, and no ledger could be told of an end while one member is away. So some T must be the last. We keep eight leases, and limit 6 says so.

Those batches were neither committed nor confirmed as held by a majority. They are not destroyed: the holder sets them aside with an alarm, and the expelled node names them.

| option | why not |
| --- | --- |
| Wait until that member is back, suspended or removed. | It was built. One dead or hostile voter then keeps the stream frozen, and open to the expelled member. Five of 2,000 fault seeds failed so. |
| Move the end when the holder returns. | That is the second run. |
