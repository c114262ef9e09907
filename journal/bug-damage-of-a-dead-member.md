# Damage in a dead member's stream is not mended, though peers have most of it

**Found by** a tester of the core, on real nodes. The first fix lost data, and was undone. Most of it [was mended later](bug-b114-damage-beside-a-lone-block.md).

**How it showed.** An origin saved ten batches that all held, and an eleventh that reached one member, and died. That member lost the segment. Its readers got `DAMAGED` for all eleven, for as long as the origin was dead (P20, P25).

**Cause.** Mending goes backwards from the end of the damage, and nobody had that.

**The fix that was undone.** A node gave up damage at the end of its copy once nobody had supplied it, the origin was gone, and a peer's copy ended within it. It then fetched what peers had.
That bought only time, and twice erased the last copy of a batch that a majority had held (P5): for a spoiled table, and for [damage that passes](bug-passing-damage.md).
No node can tell whether a file will be back, or a disk read right again, so no second look would make such a cut safe.

## A spoiled table

**Found by** a second reader of the fix, on real nodes.

A bit flipped in the *table* of a finished segment while the node ran, and the store took all the blocks of that run for proven damage. The node gave them up. Before the fix, a restart would have found them again.

The store now searches the segment when a table turns out spoiled, as it does at a start, and only what it does not find there is damage. That costs one read of the segment for each such run.
The test is `Damaged.ATableThatSpoils…`.

## What is left

Damage that reaches into blocks which only this node had is not mended while their origin is dead. Cutting the copy could erase a saved block.
Mending from a peer's last block would take that peer's word for which history this copy had, and would skip the checks of validity.
Even a second copy, in a place of its own, would need a hash to trust, which only closing the stream gives. As it is, that [does not help](bug-short-copy-of-a-closed-stream.md#damage-across-the-end). Moving that node's replicas aside does. The tests are `KnownIssueOfADeadMember.…`.
