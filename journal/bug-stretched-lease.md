# One member stretched every lease

**Found by** a tester with a hostile member, from the formulas.

**How it showed.** One member of five declared half a megabit, and all that it sent was 0.95 s late. A node that then heard only that member gave receipts for 9.3 s in the engine's test.
P17 says about 6. A revocation's three leases of grace stretched alike, and so did the time for which a node saved while no majority stored its stream.

**Cause.** A lease is twice what a renewal takes, so it follows the period of the heartbeats and the longest round trip. One live member's narrow link sets the first, up to 0.6 s among sixty,
and its late echoes the second, up to 1 s. That makes 11.2 s at most.

**Fix.** One figure served two ends: how long a node may act, and how long others wait for it. Only the second must allow for the slowest member. The first is now the node's
[own lease](../docs/custody.md#how-long-a-lease-is), which leaves out as many of the slowest peers as may be lying. It only ever shortens, so whatever waits out a lease is as safe as before.
It is not cut below 6.2 s, which still covers one renewal by the slowest member that there can be: 5.6 s. The node hurries its renewal as long before the end as it did.

**Tests.** `BesideAFarMember.…` and `Revocation.BindsNoLaterIfTheThiefFeignsToBeFarAway`.

**Cost.** Where such a member is needed for the majority, fewer heartbeats may be lost before saving pauses. If it is honest and its producer is revoked, its last blocks have 19 s to spread, and not 34,
before they need the voters' or the governors' word. Among three members, none may be hostile, so none is left out. A member that truly is far from all others keeps its long lease.

**What stays.** One member can still stretch the leases for which a node only waits (But 26). A shorter wait would end before the own lease of an honest member that is that far.
That breaks none of the frozen promises: the three that count in leases, P17, P27 and P42, go by a node's own.
