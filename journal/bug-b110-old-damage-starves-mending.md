# B110: damage that nobody could mend starved what every peer could

**Found by** an outside test of the disks. The hole across a floor was suspected by a reader of the code.

**How it showed.** A node had five small holes in batches that its peers had trimmed, and one of 4 MB in batches that all held. After 50 s that was not mended, and its ledger had been told `DAMAGED`.

**Cause.** The mender drew a hole anew after each step, and each failure cost a lease and the size of its steps. One failure also spoke for the whole stream.
And a step that reached below the peers' floor failed as a whole.

**Fix.** `Holes` remembers which holes have failed. The others come first, from either end of the copy in turn, and a reader is told only if no untried hole lies at or before its position. No step crosses the floor.

**Tests.** `OldDamage.…`.

**Cost.** Among many holes that cannot be mended, a reader of a middle one is told later: up to a lease for each.
