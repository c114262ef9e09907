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

## Hostile elders

**Found by** the fault simulator, seed 30149788, and a second reader of the rule that then excused it. If all of a newcomer's elders were hostile, as a lone founder may be, they could have it begin at a floor
within the retention, though they were under a third (P28). The newcomers' signatures then made that floor count.

**The fix.** The elders' word counts only if its signers are at least a third of the voters. Any more than one such signer are a weak quorum anyway, so what is left is the lone founder with one or two peers.
The excuse is gone from the simulator.

Waiting out the retention would not have done. Take an honest founder that trimmed a block before three members joined, and a hostile one that signs the same block and floor afterwards, and withholds the block.
The newcomers see the same bytes for ever. They must skip in the first run, and must not in the second, where members have not synced that block and their consumers have not read it. Only the governors can tell.

**The tests.** `Growth.LetsNoEldersUnderAThirdHaveABatchSkipped`, `Growth.ThatAtMostTriples…` and `Growth.ThatMoreThanTriples…`.

**The cost.** If the voters grow to more than three times a floor's holders before any newcomer has that floor, the stream waits at the newcomers for `tallyrun roster floor`, which their logs name.
That part of this bug is back, by choice. Growth by one member at a time, as the threat model asks, never meets it.
