# H10: growth after a trim stopped a stream

**Found by** the outside review of 88358b7.

**How it showed.** A founder that had trimmed alone was given a second member. Its floor had one signature and now needed two, so the newcomer never
took its stream, and not even its own ledger read on. And where a stream did wait for the governors, the log could fail to say so.

The same befell every network that grew until a floor's holders were under a weak quorum.

**A wrong fix.** At first the only peer of a lone founder took that founder's floor on its word, while it held nothing of the stream. But so did a peer that had been wiped: it skipped
batches that it had once delivered, and added its signature.

**The fix.** `EldersWord`. A voter that joined later takes a floor with too few signatures, and signs it, only if nobody could know better. All its elders among the voters have signed; every other member has
signed, or says that it holds nothing of the stream; and it has never held any of it, nor lost a disk. So one honest elder, or one honest holder, prevents a false floor. Without either, no
honest node can tell a false floor from a true one, and none has a batch to lose.

That overlooked an expelled origin, which is no member but may still hand over what only it holds. One hostile elder could have those batches skipped (seed 29023389 of the fault simulator).
A former member's floor now needs its own signature too.

A roster that carries the floors was the other way. But they move while the governors sign, so the newcomers would often find them out of date.

The warning was lost because each copy of a lower floor that counted made the node forget the higher one that did not. It no longer does.

**The tests.** The suite `Growth`, `Floor.OfAFounderThatWasAloneServesItsFirstPeer`, and `Floor.ThatDoesNotCountIsLoggedThoughAPeerHasALowerOneThatDoes`.

**The cost.** The `custody` record lists the streams that the node has ever held. Such a stream waits until every member has answered. It still needs `tallyrun roster floor` if one never does,
or if a newcomer loses its disk before enough signatures exist.

## What is left

**Found by** the fault simulator, seed 30149788, and a second reader of the rule that excuses it. The elders' word narrows P28, by which no group of under a third can hasten a trim.
If all of a newcomer's elders are hostile, as a lone founder may be, they can have it begin at a floor that lies within the retention, and the newcomers' signatures then make that floor count.

That takes a hostile origin too, and a stream of which no honest member holds anything, though an expelled one may. Such an origin could as well withhold those batches (But 19). Readers are told of the skip.
Leaving every such floor to the governors would keep the promise, and bring this bug back. The test is `KnownIssueOfHostileElders.…`.
