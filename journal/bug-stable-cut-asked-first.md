# A request for a stable cut kept a recent one out

**Found by** the fault simulator: seed 1479, with two members.

**How it showed.** A node on an old disk lacked blocks, and was cut off for a lease. It then never took its peer's cut, and the order stood for good.

**Cause.** After a lease it also asks for a stable page. One page is fetched from a peer at a time, and a request that gets no answer was renewed before the other had its turn.

**Fix.** Once enough voters have vouched for a recent page, it asks for no stable one for a lease.

**Test.** `OrderOfTwo.TakesARecentCutThoughItAsksInVainForAStableOne`.

**Cost.** None.
