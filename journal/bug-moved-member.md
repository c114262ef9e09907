# A new address that was applied at the moved member's own node never spread

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node was started at its new address, and its operator applied the roster there. The command said that the node passes it on. No peer ever had it, and no log warned.
The same happened with a roster that replaced a lost key. That breaks P40 and P66.

**Cause.** Rosters were only pulled, and the peers sent their requests to the old address.

**Fix.** The listener of a key exchange names its roster's version, and a dialler that has a newer one [briefs it](bug-absent-through-rotations.md). A node whose own address changes dials every peer that is silent five seconds later.
Renewing all its keys at once, as we first did, cut off a member whose roster came before its move: the peers then send to the new address.

**Test.** `MovedMember.SpreadsItsNewAddressThoughNoPeerCanReachIt`.

**Cost.** Eight bytes in each key exchange.
