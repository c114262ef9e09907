# Damage in a dead member's stream was not mended, though peers had most of it

**Found by** a tester of the core, on real nodes.

**How it showed.** An origin saved ten batches that all held, and an eleventh that reached one member, and died. That member lost the segment. Its readers got `DAMAGED` for all eleven, for as long as the origin was dead (P20, P25).

**Cause.** Mending goes backwards from the end of the damage, and nobody had that.

**Fix.** A node gives up damage at the end of its copy once nobody has supplied it, the origin is gone, and a peer's copy ends within it. It then fetches what peers have, with all checks.
No intact byte is erased. Until it hears the origin again, it answers "cannot say yet" for the batches that it lacks.

**Test.** `DeadMember.HasADamagedEndFetchedAgain…`.

**Cost.** The node forgets the hash of its last block, as if it had lost its replicas, and says so with a `damage` alarm. Its readers then wait at the lost batch, like those of every other node.

## A spoiled table

**Found by** a second reader of the fix, on real nodes.

The fix did erase intact blocks. A bit flipped in the *table* of a finished segment while the node ran, and the store took all the blocks of that run for proven damage. The node gave them up,
and with them the last copy of a batch that a majority had held (P5). Before the fix, a restart would have found them again.

The store now searches the segment when a table turns out spoiled, as it does at a start, and only what it does not find there is damage. That costs one read of the segment for each such run.
The test is `Damaged.ATableThatSpoils…`.

## What is left

If an intact block that only this node has follows the damage, nothing is mended. Cutting the copy would erase a saved block.
Mending from a peer's last block would take that peer's word for which history this copy had, and would skip the checks of validity.
Removing the member and closing its stream gives the hash [to mend from](bug-short-copy-of-a-closed-stream.md#damage-across-the-end). The test is `KnownIssueOfADeadMember.…`.
