# An expelled member's stream ended without what only an absent voter held

**Found by** a test that [an earlier fix](bug-removal-beside-an-absent-voter.md#what-it-costs) had to weaken. **Open, in part.**

**How it showed.** A batch with a receipt had reached one voter, which was cut off for twenty seconds while its origin was expelled. The stream ended before that batch.

**Cause.** The voters waited only two leases for one that had not heard of the removal.

**Fix.** They now propose no end for up to eight leases, some 45 seconds, and give a voter that returns time to supply its blocks. They do not wait so for a suspended voter, or after a planned departure.

**Tests.** `Removal.EndsTheStreamAfterAllThatAnyVoterHadAndCommitsThat` has its twenty seconds again.

**Cost.** While a voter is away, an expelled member's uncommitted batches and its end are read that much later, and `roster apply` returns before the boundary is set.

## What is left

A longer absence still sets those batches aside: `KnownIssueOfAnAbsentHolder.…`. None of them was committed, or confirmed as held by a majority.

| option | why not |
| --- | --- |
| Wait until that voter is back, suspended or removed. | It was built. One dead or hostile voter then keeps the stream frozen, which breaks "no single member is needed". Five of 2,000 fault seeds failed so. |
| Move the end when the holder returns. | No block shows when it was signed. An expelled member and one voter could add to the stream at any later time. |
