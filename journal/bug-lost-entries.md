# A damaged log waited for entries that nobody else had

**Found by** the audit, with the order on: `lose_entries_that_nobody_has`.

**How it showed.** A voter died, and the end of its log was damaged. It stayed `starting` until its operator moved the log aside, though every peer had all its batches.

**Cause.** Mending goes backwards from the end. With the order a voter writes blocks without batches all the time, so it often dies with one that nobody else has.

| option | why not |
| --- | --- |
| Mend from a peer's hash, and leave the last blocks damaged. | No start can go on from a damaged end. |
| Give up every damaged end that nobody supplies. | A saved batch would go without anybody's word. |
| Move the whole log aside, unasked. | It fetches everything again, and drops intact blocks. |

**Fix.** The node cuts off the damaged end, and goes on as from a backup, if three things hold. Enough voters have answered. None names as much as its log has. A weak quorum holds its last batch, by number and mark.

**Tests.** `ADamagedEndOfALog.…`.

**Cost.** The disk counts as old until the node has caught up.

## What is left

If an intact block follows the damaged one, and nobody has either, the node waits for its operator as before.
