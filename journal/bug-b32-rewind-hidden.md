# B32: old replicas passed for intact

**Found by** an outside test of the admitted limits.

**How it showed.** A voter ran on an empty folder while its volume was away, and voted for a batch. The volume came back without that batch, but with more blocks of another stream. The voter counted as intact, and a node became healthy without a committed batch.

**Cause.** The mark has only the sum of all heights. That orders the states of one volume, and only while it grows.
A backup that ends in many orphans passed in the same way.

**Options.** A hash for each stream does not fit the mark among a thousand members, and would have every start read a block of each.

**Fix.** The replicas bear a label, which the mark and the `custody` record repeat. It is drawn anew whenever a disk has gone back, and counted up whenever a copy gives up blocks. Under one label, the sum is exact.

**Wrong at first.** An outside test of this fix found that the sum took in the node's own stream, which is on the other store. Own blocks that were being synced at a crash each hid one that the replicas lacked.
It is left out now. By the same reasoning, the label is also counted up once dropped blocks have left the disk, or a backup from between the two would have both; that has no test.

**Tests.** `GoneBack.IsABackupOfTheReplicasThoughTheOwnLogHasGrownUnnoticed`, `GoneBack.IsAVolumeThatWasAwayThoughItHoldsNoFewerBlocks`, `GoneBack.IsABackupOfTheReplicasWhoseOrphansMakeUpForWhatItLacks`.

**Cost.** The record `volume`. A node that crashes between dropping orphans and storing the label takes its disk for old, and catches up as after a loss.
