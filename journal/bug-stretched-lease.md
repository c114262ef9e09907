# One member stretches every lease

**Found by** a tester with a hostile member, from the formulas. Open.

**How it shows.** One member of five declares half a megabit, and all that it sends is 0.95 s late. A node that then hears only that member gives receipts for 9.3 s in the engine's test.
P17 says about 6. A revocation's three leases of grace stretch alike.

**Cause.** A lease is twice what a renewal takes, so it follows the period of the heartbeats and the longest round trip. One live member's narrow link sets the first, up to 0.6 s among sixty,
and its late echoes the second, up to 1 s. That makes 11.2 s at most.

**Why it is open.** No node can tell such a member from an honest one behind a satellite. With a fixed lease, that one's own renewals might come too late. We have tried no fix.
The receipts are true, since they promise one disk, and *held by a majority* is not affected.

**Test.** `KnownIssueOfTheLease.OneMemberCannotStretchIt`.
