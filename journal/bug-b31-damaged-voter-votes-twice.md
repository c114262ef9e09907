# B31: a voter whose last block had rotted voted again

**Found by** an outside test of the admitted limits.

**How it showed.** An origin signed two blocks for one place. One was committed, and rotted at two voters. They gave it up for the other, stayed current, and committed that too.

**Cause.** Giving up a damaged end was the one way to drop blocks without a proof, and it went past the voting.
Epochs had since taken away the honest way to sign twice, so the script passed once it no longer waived. A copy of a running origin still showed it.

**Fix.** A node never gives up an end that its record calls committed. After it has given up any other, it stands behind on that stream and starts again, as if it had lost that copy.

**Test.** `GoneBack.IsACopyThatHasGivenUpADamagedEnd`.

**Cost.** One more start after such damage, in which the node does not count itself on that stream.
