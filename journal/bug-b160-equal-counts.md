# B160: a cut's digest accepts another history with the same counts

**Found by** outside tests of 0.6.0. **It is open.**

**How it shows.** All members are restored from backups and declared current, which is beyond the fault bound. If the new cuts have as many batches of each stream as the lost ones, a ledger's old digest is accepted, and it reads on.

**Cause.** A digest covers counts of batches, and no block's hash.

**Test.** `KnownIssueOfEqualCounts.ADigestTellsAnotherHistory`, which is expected to fail.

## The design

| option | |
| --- | --- |
| Give readers a second digest, and keep the pages as they are. | A reader could not carry it from a new node to one of 0.6.0, and a node that has fetched a page may lack the blocks. |
| Check the streams' marks at the node, when a reader comes. | The ledger's position has none to compare. |
| **Fold the marks into the digest, from a feature level on.** | This is the one to build. |

1. The transcript gives the rule each block's mark, and a cut has the mark of each stream at its height.
2. A milestone has one more digest, of those marks, and the chained digest covers it. A page stores it for each cut, at 32 bytes, and the marks of its last cut. So a fetched page is still proven by the next.
3. The roster that raises the level begins a generation, and the new digests begin with the first cut of that. Every node thus changes over at the same cut.
4. A resumption takes its marks from the committed tips.
5. `Commit` takes an optional digest with its cut.

It changes the page, which is stored, fetched and signed by governors. So it needs the level, a fixture and a test of the upgrade. None of that is built.
