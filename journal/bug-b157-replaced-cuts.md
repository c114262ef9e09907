# B157, B158, B159: a cut that was read was replaced

**Found by** outside tests of 0.6.0.

**How it showed.** After `resume-order` had raced an order that went on by itself, two serving nodes gave different cuts of one number (B157). The command took another network's cut from a wrong address (B158).
A node forgot cuts that it had served, at a restart or a loss of power, and a fetched page replaced a node's own without a word (B159).

**Cause.** The log assumed that the streams give the same cuts again, which a resumption breaks. [The first fix](bug-stale-resumption.md) had each voter look at its own last cut only, so three voters without cuts outvoted the one that had them.
A voter also went on ordering after it had voted.

**Fix.** One rule: a cut is stored before it is read, and is never replaced.

| part | where |
| --- | --- |
| Readers get only stored cuts. Each cut is stored at once, also by a node that has stopped its order. | `CutLog::read`, `Orderer::store_cuts` |
| A voter that meets a resumption makes no cut, takes none and accepts no slot. It asks the voters for their last cuts, and votes after three exchanges in which none had a later one. A lock keeps it still, also across a restart. | `standstill.cpp` |
| A resumption carries the slot of the cut that it follows. Slots rise with the numbers along one history, so a node can tell that its cuts are left out even if their numbers are lower. It checks each resumption that leads to the present order, and not only the last. | `resumption.cpp` |
| A fetched page is compared with the node's own cuts wherever they overlap. One of an unknown generation waits for its roster. | `Orderer::skip_to`, `CutLog::fill_gap` |
| A node whose cuts are left out serves none of those, vouches for nothing, and gives `FAILED_PRECONDITION` to a ledger that has read one. | `CutLog::disown_after` |
| The command checks the node's network. | `cli/roster.cpp` |

| option | why not |
| --- | --- |
| Prevote only once every live voter holds the motion. | It needs no question. But a motion that one voter never takes would keep every other roster out. |
| Let a question alone hold a voter still. | A liar could stop an idle order, with no signature of the governors. |
| Let a node drop its void cuts and go on, as the first fix did after a second resumption. | A ledger that gives no digest would get another cut in silence. |
| Store cuts on the thread of the replicas' syncs. | Votes would wait behind them. |

**Tests.** `OrderAfterLostDisks.IsNotResumedWithoutTheCutsOfAVoterInTouch`, `OrderAfterLostDisks.GivesAnErrorAtANodeThatWasAwayWithLaterCuts`, `StaleResumption.KeepsTheOrderStillOnceTheVotersHaveVotedForIt`,
`VoidResumption.GivesNoMoreOfItsCutAfterASecondOne`, `VoidResumption.IsNotReplacedInSilenceByAPageThatIsFetched`, `OneOrder.KeepsEachCutThatWasReadThroughALossOfPower`, `OneOrder.ReplacesNoCutThatTheGovernorsHaveGoneOnWithout` and `test_it_is_not_resumed_from_a_node_of_another_network`.
Two of them replace tests that demanded the old behaviour: that a stopped node serves its void cuts, and that a second resumption replaces the first one's cut.

**Cost.** Each cut takes a write and a sync of the open page before it is read: up to ten a second, where there was one. A resumption takes three exchanges longer.
One voter can now hold up a resumption by claiming a later cut, until the same roster takes its vote. A node that took a void resumption needs an empty replica store. `CutReply` has one more field, and no format's number changes.

## What is left

Voters of 0.6.0 vote for any resumption. A ledger that gives no digest, and whose node is lost, cannot be told from one that begins at that number.
