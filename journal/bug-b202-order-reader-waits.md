# B202, B203: a reader of the order waited for good, or untold

**Found by** outside tests of 0.6.0.

| how it showed | cause | fix |
| --- | --- | --- |
| A suspended member's ledger waited for a cut that all had trimmed. | The log looked at the copy's beginning, which that ledger's consumer kept. | It looks at where the copy is whole. |
| A ledger waited at a batch that the governors had given up. | The node gives up a hole once its consumers stand at it, and a consumer of cuts cannot stop within one. | The trimmer tells the feed which batch it would give up, and the reader gets `OUT_OF_RANGE` there. |
| A reader at a node that was cut off was told nothing. | It heard only of committed batches that had no cut. | It gets the subscribers' reason from the feed. |
| An open reader was not told when its node stopped its order. | Such a node woke nobody. | It does at each tick. A ledger that has read a void cut [gets an error](bug-b157-replaced-cuts.md). |
| A reader that was ahead of its node was told nothing. | | It is told so. |

The seventeenth reader was [mended before](breaking-the-order.md#what-broke).

**Tests.** `OneOrder.TellsTheLedgerOfASuspendedMemberThatItsNextCutIsTrimmed`, `OrderBelowAFloor.TellsALedgerOfABatchThatIsGivenUpWithinItsNextCut` and `OneOrder.TellsAReaderAtANodeThatIsCutOff`.

**Cost.** None.
