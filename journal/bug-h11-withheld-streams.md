# H11: a member withheld an honest stream

**Found by** the outside review of 88358b7.

| how it showed | the cause | the fix |
| --- | --- | --- |
| Four false bytes kept a node from a stream for good, and their sender was not named. | A false length made a block that never ended. Only an origin that had saved since its start could refute it, and a crumb a second passed for progress. | Any member's verified end inside the block **contests** its length. A contested block has a term, whatever comes of it meanwhile. Then its length is fetched verified, and its first sender is marked *strained*. |
| After one false block of 16 MB, a stream came at 2 kB/s. | All that block's range came from one member, who was kept for 1,000 bytes in each span of liveness. An honest one was dropped for lacking bytes that did not exist. | A sole supplier has a term too (`assembly/sole_supplier.h`), and then lets others go first. Only the lack of the first missing byte dismisses it. The first true block ends the wariness. |
| A queue that flapped put off repairs for minutes after its member had gone. | Each leap postponed the gaps, and no fall took that back. | A gap is postponed by eight round trips in all, which is the longest queue that is believed. |
| A near member that always said "busy", just late enough, was asked for ever. Found while reading. | Such an attempt did not count. | After sixteen for one gap, it does. |

**The term** is three spans of liveness: 4 s among sixty members. It doubles each time that it runs out on one block, up to 256 times. No fixed
term would do: a member that drags its feet looks like one behind a narrow link, and a true length that a liar contests like a false one.
With doubling, a liar's turn is about as long as all that went before it, and an honest supplier's is soon long enough to send the whole block alone.
Mending a damaged disk chooses its suppliers by the same rule.

A length is not contested while a live origin says that its stream reaches the block's end. A false block then ends, and is rejected.

**A fault in this fix,** found by a second reader. An origin tells of a block only once it has sent all of it. Until then one member's word made every receiver throw
the true block away after each term, and fetch it again. Now no length is contested while its origin is live and has published in this run, since that origin
refutes a false one itself: `Withholding.ByContestingATrueLengthFailsWhileItsOriginIsSending`.

**The tests.** `FalseLength.DoesNotWithholdTheStreamOfAnOriginThatHasJustRestarted`, `FalseLength.DoesNotWithholdAStreamThatOnlyAThirdMemberHas`,
`Withholding.BySupplyingABlockSlowlyEndsWithTheTerm`, `Withholding.ByALongFalseBlockEndsWithTheFirstTrueOne`,
`BusyNeighbour.IsNotAskedForEverThoughAllOthersAreFar` and `FlappingQueue.PutsOffRepairsForNoLongerThanTheLongestQueue`.
On real nodes, the stream that came at 2 kB/s now comes at the 104 kB/s that are offered.

**The cost.** While an origin is away, or gathers its own stream again, a liar can contest the true length of a block that takes over a term to come, which is then gathered again until the term is long enough.
A block that is fetched verified changes its supplier once in each term. No format changes.
