# B156: a reader was wrongly told of another history

**Found by** outside tests of 0.6.0, as three seeds of the fault simulator. They replay only at `2265124f`, where we traced them.

## Seed 8811634: the product was wrong

**How it showed.** Every copy of an epoch block was lost, and the governors gave it up. A ledger that had read the batch before it was then told that its position "comes from another history".

**Cause.** A copy that gives up a hole begins anew behind it. `tip_after_damage` makes that tip from the next block's header, which has the hash of the block before.
It took the tip's mark from that hash too, but a mark names the last block *with batches*. With the order on most blocks have none.

**Fix.** The mark is that of the tip before the hole, or of the floor, if no batch lies in between. It is the lost block's only where that must have had batches: the hole is one block, or has neither entries nor a change of epoch.
Otherwise the mark is unknown, and a position at just that place is taken like one without a hash. The same goes for the end of an omission that a start recalls.

We first left that last case as it was. The fault simulator then met it in one ordered seed of 1,200.

**Tests.** `ALedgerBeforeALostEpochBlock.…`.

**Cost.** A tentative reader whose last batch was an orphan, and ends exactly where such a hole does, is not told so. No node has the hash to tell. A reader of commits is on the history in any case.

## Seeds 7720412 and 8820895: the oracle was wrong

Both said that a node was current without a block that had been committed before its start. In both, that block was on the other side of a fork.

| seed | what happened | faulty voters |
| --- | --- | --- |
| 7720412 | Of two members one forked. The other committed its side, lost both disks, and fetched the origin's. | two of two |
| ordered 8820895 | One of four forked. A voter that had committed the other side died and was removed. The node that was charged is the one that had forked. | one of three, who bear none |

[The guarantees](../docs/guarantees.md#what-must-hold) count a key that runs twice as faulty, and that oracle did not. The present one does, for that stream alone.
With a fork counted as a fault at `2265124f`, the first seed passes. The second gets past that check, and ends with the forked member's own ledger waiting: see [the order beside a fork](bug-b173-order-beside-a-fork.md).

## What is left

The seeds 7001141, 80370122 and 112193 are of earlier commits, and were not traced.
