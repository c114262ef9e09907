# "Already saved" was said of another producer's batch

**How it showed.** A void roster admitted a member, which saved under it. The replacement admitted that member with another producer, and the member lost its disk. The new producer's first batch got `ALREADY_EXISTS`, and was not saved.

**Cause.** A checkpoint lists the used numbers by the producer's id, and a newcomer's producers were numbered from 0, so both had one id. Only the lost disk knew that.
[The earlier fix](bug-h16-junk-stays.md#a-void-producers-numbers) had spared newcomers on purpose, since the honest answer would have gone to every one of them.

**Fix.** Every producer that is added after the first roster gets the id that follows from its key, and a proposal with any other is refused. An id that is taken is refused too, where it used to be counted on.
So the exemption has lost its reason, and is deleted: a newcomer of an older roster that has lost its disk answers `OUT_OF_RANGE`, "too old to tell", if any proposal was ever replaced.
Founders keep their short ids. The first roster has no rival, and a derived id takes three bytes of each batch in place of one.

We did not make the answer exact for ids that older rosters have shared already. That would take checkpoints by key, and "unknown" is true.

**Tests.** `NewProducer.…` and *VoidProducer.DoesNotLeaveItsNumbers…*, which both failed before, and `RivalProducers.…`.

## Keys that were chosen to share an id

An outside test gave a void roster and its replacement two keys of one derived id, and removed the record `producers`. The second key got `ALREADY_EXISTS` for the first one's number.
No roster can be void any more, and nothing reads that record, but an upgraded network may have such a past. So where a roster was ever replaced, every producer but a founder's now gets "too old to tell" for a trimmed number.
`RivalProducers.MayHaveSharedEvenAnIdThatFollowsFromItsKey` shows it.

## A number that is used again after a lost disk

A review suspected a second way: a batch is lost with its disk, its producer uses the number again, and a late retry of the lost batch gets `ALREADY_EXISTS`. The node does answer so, but that code speaks of the number.
No shipped client takes it for a receipt. The C++ producer and `tallyrun submit` report an unknown outcome, which `Client.TakesAnotherNumberAlso…` now checks. The Python producer and `resubmit` compare the batch in the stream.
Only the refusal's text misled, by speaking of "its receipt". It now says that the node cannot tell which batch has the number.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
