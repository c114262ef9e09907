# B240: of two voters, one with a damaged end of its log never started

**Found by** outside tests of 0.7.0, before its release.

**How it showed.** The order was on. One of two members died, and its last block, which had no batch, was damaged. It stayed `starting`, though its peer had all its batches.

**Cause.** [Giving up such an end](bug-lost-entries.md) takes a weak quorum of the other voters. Of two voters that is two, and there is one other.

**Fix.** All the other voters are enough, as elsewhere, if there is one at least. Of three voters it still takes both others, since one may lie.

**Tests.** `ADamagedEndOfALog.…`, now also among two, and the outside script.
