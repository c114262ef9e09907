# B160: a cut's digest accepted another history with the same counts

**Found by** outside tests of 0.6.0.

**How it showed.** All members were restored from backups and declared current, which is beyond the fault bound. The new cuts had as many batches of each stream as the lost ones, so a ledger's old digest was accepted, and it read on.
`Commit` with a cut took no digest, so that ledger could also let batches be trimmed that it had never read.

**Cause.** A digest covered counts of batches, and no block's hash.

**Fix.** From feature level 5 on, each cut has a *mark*, which its digest covers. It is a hash of the marks of the last blocks that the cut adds, one for each stream that gains batches.

- A block's hash stands for its whole stream so far, and a digest for all earlier cuts. So streams that gain nothing need no mark, and the rule can still begin anew at any cut with what 0.6.0 stored.
- A page ends with its marks, unless all are zero. An unmarked page has the bytes and the digests of 0.6.0, and a fetched one is still proven by the next.
- The roster that raises the level begins a generation of the order, and the marks begin with its first cut. Every node thus changes over at the same cut, whenever it learns of the roster.
- A resumption takes its mark from the committed tips.
- `Commit` takes `cut_digest`. Both clients pass it on, and the settlement example gives it.

| option | why not |
| --- | --- |
| Give readers a second digest, with no level. | Programs that store the one digest would gain nothing, and nobody could carry it to a node of 0.6.0. |
| Work the marks out from the blocks when a reader comes. | A node that lacks or has erased one stream could give no digest of any cut. |
| Keep each stream's mark in the page's last cut. | That was the first design. The beginning of the order has no marks to start from, and the chain makes them needless. |

**Tests.** `TwoHistories.HaveOtherDigests`, `TwoHistories.HaveOtherDigestsOnceTheLevelHasRisen`, `RisingLevel.ChangesTheDigestsAtOneCutWheneverANodeLearnsOfIt`, `Page.KeepsItsMarksAndProvesThemByItsLastDigest`,
`test_the_level_rises_while_it_runs` and `test_every_member_reads_the_same_cuts_and_goes_on_from_a_number`.

**Cost.** A feature level, and one change of term when it rises. Eight bytes for each stored cut, and for each block that is committed and not yet ordered.

## What is left

Cuts from before level 5 keep their digests, since ledgers have stored them, and nodes of 0.6.0 must work out the same. A mark has 64 bits, like that of a cursor: it tells histories apart that differ by accident.
