# B181, B184, B201: three places took every block to have batches

**Found by** outside tests of 0.6.0. With the order on, a voter writes blocks without batches, up to ten a second.

| | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| B181 | A batch was forwarded before its receipt. | The saver knew a held write by its next sequence. A later block without batches has the same, and nobody holds that. | It goes by the hash of the write's last block. | `OneOrder.ForwardsNoBatchWhileItsReceiptIsUnwritten` |
| B184 | `HoldsCut` called a cut trimmed that `ReadCut` gave. | The copy began beyond the certified tip, though at the same batch. | Such a tip is held, if its mark is that of the copy's beginning. | `OneOrder.LeavesACertifiedTipHeldThoughLaterBlocksWithoutBatchesAreTrimmed` |
| B201 | A planned removal never ended while anybody submitted, at round trips of 150 ms or more. | The leaver waited until its whole log was committed at one instant. | It waits for its batches. The voters' boundary covers whatever else commits. | `OneOrder.LetsAFarVoterLeaveWhileOthersSave` |

A leaver could stop writing for the order instead. But it is a voter until it is released, so the order would bear one fault less meanwhile.

**Cost.** None.
