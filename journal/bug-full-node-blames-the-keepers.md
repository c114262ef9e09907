# A wiped node without room skipped batches that the keepers had

**Found by** the fault simulator: seed 702 of two builds between commits.

**How it showed.** A hostile origin published a floor that not every member had released. A wiped node, whose disk was full for the moment, took it and skipped those batches.
Honest keepers had them all along, so this was beyond [limit 35](../docs/limits.md#trimming-and-named-consumers).

**Cause.** Such a node passes over the keepers' objection once nothing has come for a lease. It did not ask why nothing came.

**Fix.** That lease does not run while the node lacks the room, or has halted the stream for a fork.

**Test.** `FalseCheckpoint.DoesNotMakeAWipedNodeSkipWhatItHasNoRoomForYet`. None shows the case of the fork.

**Cost.** Beside a keeper that objects, a wiped node whose disk is too small for the gap waits for room, where it used to skip.

## The higher of two floors

In seed 379 of 72f10425 the node had room. The honest keepers had a floor at block 7, and kept the rest. The hostile origin, which is a keeper too, did not confirm that floor, and offered one at block 9.
Nothing came for a lease, since the node asked for block 1. It then took the higher floor, as only that may pass over a keeper.

A floor that a weak quorum of keepers has taken is true, so a keeper that has been asked four times no longer holds it up.
The test is `SilentLiar.…`. Without the fix it shows the true floor held up, but not the skip. Where the honest keepers are fewer than a weak quorum, as in large networks, this is still open.

We first guessed that the liar had held up the blocks, and stopped the lease while a weak quorum said that it kept the next one. The seed still failed.
