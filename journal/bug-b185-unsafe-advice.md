# B185: advice that would have done harm

**Found by** outside tests of 0.6.0, and the lab.

| how it showed | cause | fix |
| --- | --- | --- |
| A wiped node in a busy network raised an alarm that nobody had supplied its bytes, and advised moving its log aside, or `roster floor`. | One time-out counted as a loss. | It asks its peers. While one in touch says that it has an intact copy, or has yet to answer, the node only warns that it is still fetching, and names that peer. |
| A standby, or a node that was cut off, advised removing a sound member whose stream was frozen there. | It could not have heard of the boundary. | The time until that alarm does not run while the silent voters make a quorum. |
| A starting node that reached nobody advised removing all the others. That takes a last resort, which would have split the network. | The same. | It says that they may be going on without it. |
| Status advised `declare-current`, which was then refused. | The advice and the command had a condition each. | They share one. |

**Tests.** `ALongLog.ThatPeersHoldBringsNoAdviceToGiveItUpHoweverSlowlyItComes`, `Revocation.MakesANodeThatIsCutOffAdviseNoRemoval`, `AWipedNode.AdvisesNoRemovalOfVotersThatMayBeGoingOnWithoutIt` and `Declaration.IsNotAdvisedWhereItWouldBeRefused`.

**Cost.** The alarm for a block that is truly lost comes one attempt later, about a lease. A liar can keep it a warning, which names the liar. Readers and the metrics tell of the damage as before.

## Early advice

A node that got no later cut for a lease named `resume-order`, and one that got no proof of a floor for two named `roster floor`. Both said that this was for when nobody has what they lack, but neither had asked.

Now the first goes by the voters' replies. It names those that have a later cut or have yet to say, if they are enough to prove one. If it hears no quorum, it names the silent. Only otherwise does it name the command.
The second asks its peers, as for damage, and names the command only once none in touch says that it has those batches.
At first it read the wrong field of their answers, which is filled only for the governors' floors. An outside reader found that; our test had only peers that did not answer.

**Tests.** `OneOrder.NamesNoResumptionWhileVotersHaveLaterCutsOrMayHave` and `AFloorWithoutProof.…`.

A node that waits for the stable page of the only voter with cuts still names `resume-order`, for the case that the wait lasts. It cannot learn whether that voter has such a page.
