# B205: at a founding, a third of the voters took no part in the order

**Found by** outside tests of 0.6.0, among sixty simulated engines.

**How it showed.** Twenty of sixty voters accepted nothing, until enough terms had passed. The order thus began with none of its slack.

**Cause.** A voter passes over the terms whose openers it does not hear. At a founding each hears only itself, and so entered the term that it would open. The one that opened was the highest that a third had reached, and the rest were ahead of it.

**Fix.** A voter that hears no quorum passes over no term.

**Test.** `Voters.AllTakePartInTheFirstTermThoughEachBeganAlone`.

**Cost.** If the first opener is absent, the voters take one more commit to leave its term.

## The rota

It goes by id, so one region can hold nearly all its seats. We left that. A term ends as soon as [any one proposer is missed](order-without-a-region.md), so losing eighteen costs the same one term as losing one.
A rota that is spread would have a seat in every region, and would lose a term to each outage. The comment in `voter.h` that claimed an order by speed is corrected.
