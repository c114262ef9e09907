# After a second, lower floor, a batch that was given up counted as held

**Found by** a tester of the operator's tools, by reading.

**How it showed.** The governors set a floor, and then a lower one, made at a node that had less. A member began at the first, and Await said of a batch between the two that all had it (P30).

**Cause.** Members go by the highest floor of the roster's chain. The origin looked only at the newest roster.

**Fix.** It goes by the highest too.

**Test.** `LastResort.CallsNoBatchBelowItHeldAfterALowerFloor`.

**Cost.** None.

## A floor that the origin does not follow

**Found by** a second reader of the fix, on real nodes.

A member had skipped a batch at the floor of a rival roster, or of a void one. It named the end of its copy as usual, and Await said that all had the batch (P8, P30). For a majority, one disk could so pass for two.

Its note already named that floor. The origin now counts no member that names a higher one than it knows, and a member that takes a floor back says so in the same field until its copy is whole.
An origin whose own floor was void counts only members that have the roster which says so. The tests are *ForeignFloor.…*.

**Cost.** Await does without such a member, also for later batches, since it answers for all earlier ones. Once any roster has been replaced or overruled, it does so while that member's copy has any damage. Saving goes on.

`roster overrule` also dropped the loser's floor if the winner had any, however old. The losers then tried to fetch what may be gone. It now keeps the highest: *Overruling.KeepsTheHighestFloorOfEitherSide*.
That one could lie beyond the end of the stream, where no node goes by it, and so hide a lower one that counts. Such a floor is now listed as dropped: `…WithinTheEnd`.

## A later receipt

**Found by** a second reader of the fix, and shown on real nodes by a third.

A member had skipped a batch at a floor that all followed. Await refused that batch, but said that all had the next, and so answered for both (P8). Our clients await only their last receipt.

When a floor comes, the origin now notes each level that the batches below it are not known to have reached. For their incarnation that level is `OUT_OF_RANGE`: `SkippedBatch.…`.

**Cost.** After such a floor, Await gives that level again only for batches saved after a restart of the origin. A restart forgets how far the old ones had spread, so their incarnation is then refused at both levels. Saving goes on.

## After a restart and a retention

That refusal ended once the voters' floor was as high as the governors', since the floor might have given nothing up. So after a restart of the origin *and* a whole retention, an old receipt again answered for a skipped batch.

The origin now stores what it found when the floor came, in the record `given-up`. A start without a record of that very floor refuses both levels for that incarnation, so no lost, old or unwritten record can make an answer wrong.
The test is `SkippedBatch.IsNotCoveredAfterARetentionAndARestart`, and `…AndALostDisk`.

**Cost.** One more small record, written once for each such floor. The disk keeps its version: a store without the record is valid, and an earlier build ignores it.
An origin that was down when the floor came, or has lost its log since, refuses those levels for that one incarnation for good, even if nothing was skipped.
The refusal says that the batch itself has spread. The audit's client asked again for ever, after `sign a floor` had wiped the origin, and now takes that answer as final.

## A foreign floor, again

**Found by** a second reader of the fix, by reading, and by the author of the last.

- The origin's own ledger read a batch that was on one disk, since a member that had skipped it at a rival's floor counted as the second. It no longer counts.
- Such a member still confirmed the origin's proposals, as did one that had yet to fetch what a void floor made it skip. After a retention the voters' floor passed the gap, all erased the batch (P28), and Await said OK.
  It now confirms nothing of that stream until the origin names its floor, or the gap is filled.
- A jump only moved the beginning of the copy. When a void floor was taken back, a restart found the blocks from before the jump again, even those of another history, and readers got both histories as one stream (P2).
  A jump now records a cut.

The tests are `ForeignFloor.…OnOneDisk`, `ForeignFloor.…AfterARetention` and *AVoidFloor.BringsBackNoBlockOfAnotherHistory*.

**Cost.** A stream is not trimmed while a member is in that state; if nobody has the gap, that takes `roster floor`. Once any roster has been set aside, the same holds while the first block of a copy is damaged.
A jump over a copy that had blocks writes the manifest once more, and ends a segment.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
