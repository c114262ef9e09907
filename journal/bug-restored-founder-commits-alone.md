# A founder that was restored from an early backup committed alone

**Found by** an outside test of the core. Its script is lost, so the case was rebuilt from its description.

**How it showed.** A network was founded by one member, and grew. That member came back from a backup of its first days, roster and all, and committed other batches under the sequences of committed ones.

**Cause.** The only voter of a roster is its own quorum. It went on at once, even where its mark showed the disk to be old.

**Fix.** A node that is alone in its roster, and knows its disk to be old, waits for a newer roster or for `declare-current`, as on an empty disk.
Without a mark, an only voter first listens for eight seconds, in which the members of a later roster call it. It skips that only on a disk that has never run, and was formatted in place within the last minute.

**Tests.** `RestoredFounder.…`, `ADirectory.IsAgedOnceItHasBeenGivenItsOldTime`. The fault simulator's operator follows the new advice.

**Cost.** A network with one voter starts eight seconds later after a reboot, and needs its operator after a restore.

## Eight seconds were no proof

If nobody called, the node still forked. It has just what a network of one has after a reboot: the same disk, the same roster, and silence. No rule can tell the two apart.
So an only voter that has run before, and has no mark, now waits for a roster with other voters, or for `declare-current`. The new mark keeps that doubt, so a restart does not end it. Its readers get what is committed meanwhile.

The tests are `RestoredFounder.WithoutAMarkDoesNotGoOnAloneThoughNobodyCalls` and `AnOnlyVoter.…`. The cost is that a network with one voter needs its operator after every reboot.

## What is left

An image of a disk that was only formatted still gets the eight seconds and no more, or every founder would need a declaration. To restore one is to format the replacement of a lost disk, which the guarantees rule out.
If all voters of an early roster are restored together, that is beyond its bound.
