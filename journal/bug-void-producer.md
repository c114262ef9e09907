# The saved batch of a void roster's producer stayed invalid

**Found by** a tester of the operator's tools, in two random runs on real processes.

**How it showed.** A withdrawn roster came into force at one node, and the producer that it added had a batch saved there. After `overrule`, the others still called that batch `INVALID`, until the governors ratified it.

**Cause.** `overrule` dated the producer's revocation back to the version after the void one. The three leases in which a revoked producer's last blocks may spread were then over before any other member could take them.

**Fix.** The roster that overrules is the one that revokes it.

**Test.** *VoidProducer.HasItsSavedBatchDeliveredOnceItsRosterIsOverruled*.

**Cost.** A thief of both that producer's key and its node's has those three leases too, as after any revocation. A member that is cut off for longer still needs `ratify` (But 10).

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
