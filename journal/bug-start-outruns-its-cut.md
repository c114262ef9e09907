# After a revocation, an origin's start looped for ever

**Found by** the fault simulator: seeds 62377 and 63026 of 37fd3e2e.

**How it showed.** An origin had saved a revoked producer's batch beyond the boundary. It then opened a new epoch two or three times a second, and never saved again.

**Cause.** Only a recovery may cut the own log. So the sweeper first asks for one, and cuts at its next tick. Where a start takes less than a heartbeat, that recovery had ended by then, with an
epoch block on top of the refused one. The sweeper asked again.

**Fix.** A start settles only once the own log is swept. We first drafted a wait of one lease after each request. That is a guess at the sweeper's state, which the start can simply read.

**Test.** `Revocation.CutsTheOriginsLogBeforeItOpensAnEpoch`. Without the fix it shows one turn of the loop.

**Cost.** A start that has had to cut takes up to a heartbeat longer.
