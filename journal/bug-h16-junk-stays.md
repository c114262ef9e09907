# H16: `close --trim` erased a stream at one node only

**How it showed.** A member sent junk, and gave each node another last block. The governors removed it, and closed its stream with `--trim`. Only the node
that had been asked for the end erased it. The others kept all of it, and logged nothing.

**Cause.** The end did not lie on their chains. That was passed on as a possible fork, which an end cannot prove, since it has no seal.

**Fix.** A node that holds another history drops all of it and begins at the roster's tip, once its named consumers have passed what they can read. It logs that.
So does a node that lacks the end: it used to jump there, and erase what its consumers had yet to read.
A later end of the same height replaces an earlier one.

**Tests.** `ClosedJunk.IsErasedWhicheverLastBlockANodeHoldsOnceItsConsumersHavePassed`, `ClosedJunk.WaitsForTheConsumersAlsoOfANodeThatLacksItsEnd`.

**Cost.** None. The record of the fork stays.

**Still open.** Rival rosters that give one id to two producers stop a stream that holds the loser's batches:
`KnownIssue.RivalRostersThatGiveOneIdToTwoProducersStopAStream`.
