# A spoiled record of floors was not written again

**Found by** a tester of the operator's tools.

**How it showed.** Both copies of `floors` were damaged. Until the next trim, `verify` went on failing, and said that a running node mends that (P25).

**Cause.** The node wrote a blank record only where there was none.

**Fix.** It also does where both copies are spoiled. The floors come back from the other store and from peers, as before.

**Test.** `TheRecordOfFloors.IsWrittenAgainIfBothCopiesAreSpoiled`.

**Cost.** None.

## Other records

**Found by** a second reader of the fix, on real nodes.

The record `given-up` stayed spoiled too, and for good, since only a new floor writes it. A start now makes each record blank that is spoiled and that it can do without: that one,
`states`, and the starts of a crash loop. It went on without them before. The test is `SkippedBatch.IsNotCoveredOnceItsRecordWasSpoiled…`. It costs one write at that start.

## Two that a node cannot do without

**Found by** a second reader of that fix, in tests of the engine.

With `reservations` spoiled, a voter that had been cut off vouched for a thief's payment after a revocation, and all took it. With `producers` spoiled, a producer was told that a number was saved which only a void roster's had used.
Both records only ever take something back, so a blank one claims too much. A start now reserves every block that it holds, as if taken under the first roster, and notes that it has forgotten keys, as after a lost disk.

**Tests.** *Revocation.BindsThoughACutOffVotersRecord…*, *TwoProducersWithOneId.AreToldApartThough…*; for the blank ones, ~~LongCrashLoop.WhoseRecordIsSpoiled…~~ and `ASpoiledRecord.…`.

**Cost.** Such a voter does not count for a stream that has ever had a revocation or a retirement, until what it then held is trimmed.

## Copies that are missing

**Found by** a second reader of that fix, in tests of the store and of the engine.

A record with its first copy spoiled and its second missing passed for one that was never written. But the first write makes both files before it fills either, so that is now a loss.
And with both files of `reservations` gone, the voter vouched for the theft again. A node now notes in its origin log that it has written that record, and takes its absence for a loss.

**Tests.** `Damaged.ARecordWithOneCopySpoiledAndTheOtherGone…`, *Revocation.BindsThoughACutOffVotersRecordOfThatIsGone*.

**Cost.** One more optional record, `has-reserved`, written once. Replicas that are restored from before their first reservation now pay the cost above.

No start can miss a record of which no file is left on either disk. That goes for `reservations` together with its trace, and for `producers`.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
