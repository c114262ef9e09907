# A disk that misread for a while cost intact blocks

**Found by** a second reader of the fix for [a dead member's damage](bug-damage-of-a-dead-member.md), and shown in tests.

**How it showed.** A disk gave wrong bytes for a block and later the right ones, or a segment was away and came back. If no peer had that block, it was lost (P5), in one of three ways.

| cause | fix | test |
| --- | --- | --- |
| The block left the index at the first bad read. The segment's table was written from the index, so no later start found it either. | While a store has gaps, it searches a segment again 4, 8, 16… seconds after it last found damage there. Such a segment gets no table, so each start searches it too. | `DamagedForAWhile.…`, `Damaged.ASegmentThatWasAway…` |
| The damaged end of a dead member's stream was cut off. | That rule is gone. | `PassingDamage.CostsNoBatchOfADeadMember` |
| So was a damaged end that reached across the end of a closed stream, which the governors may yet move. | It is given up only once they have the stream trimmed, and [stays unmended](bug-short-copy-of-a-closed-stream.md#damage-across-the-end) until then. | `PassingDamage.CostsNoBatchBeyond…`, `PassingDamage.BeyondTheEnd…` |

A damaged end is still given up if its origin has settled without it, or a signed block or a floor stands in its place. There a fork's evidence is at stake, as But 16 says.

**Cost.** No format changes. While damage lasts, its segment is read again at those times, and keeps up to 2 MB of entries in memory. A file that was away at a start is found only by the next.
Damage across the end of a closed stream is reported until that stream is trimmed.

## A cut that was forgotten

**Found by** a second reader of the fix, on real nodes. A node started while a segment was away, and gave up a void batch that lay in it. The file came back, and one bit of the batch that had taken that place flipped.
The node then delivered the void batch, between two true ones (P25).

**Cause.** The manifest dropped a cut once no older segment was listed. **Fix.** No cut is dropped. While the store has no gaps, those that concern no listed segment are merged into one for each stream.
**Test.** `Damaged.ASegmentThatWasAwayBringsBackNothingThatWasCutOff`. **Cost.** A few bytes of the manifest for each stream that was ever cut.

## Two histories

**Found by** the same reader, on real nodes. A stream forked after a wrong waiver, and was closed on one history. A node with the other misread its last blocks, and mended one of them from the roster's hash.
The blocks before that one then read right again. The node delivered the beginning of one history and the end of the other, and nobody reported the fork (P36).

**Cause.** A search or a start takes any block that it finds and that was not cut off. That is right only while all such blocks are of one history, and mending from the roster's hash wrote those of another among them.

**Fix.** That mending is undone. A block is again restored only if the copy's own hashes lead to it. The other way, to check every seam at each search, start and read, was not built.
**Test.** `ClosedAhead.BlocksThatReadRightAgain…`. **Cost.** [Damage across the end](bug-short-copy-of-a-closed-stream.md#damage-across-the-end) of a closed stream is a known issue again, also where a removed member has the bytes.

## Two more ways to a mixed copy

**Found by** a developer, who followed that cause up, and shown in tests. A start still takes any block that was not cut off, and two kinds of block of another history were not.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| A node delivered the beginning of one history and the end of another, and nobody reported the fork (P36). | It had jumped from its copy to a floor on the other history, which only a void roster had set. A jump was a mere trim. That was taken back, and the next start found the old blocks. | A jump of a replica that has held anything [is a cut](bug-lower-floor.md). | *MixedHistory.…* |
| A store served a block that had never been synced, in place of the one that was saved there (P25). | Its segment was away at a start, so nothing cut its tail off. It came back, and the saved block was damaged. | The manifest lists an unfinished segment that is absent, with its synced size, as it does one that cannot be read. | `AwayWithAnUnsyncedBlock.…` |

Checking the hashes at each seam would not have been enough: a block that lies before a gap has no seam to check.

**Cost.** No format changes. The manifest also lists up to 64 segments that were never begun. What an earlier release has jumped over is not cut off afterwards.
A segment is not listed if two copies of the manifest were spoiled at that start, since its tail may then have been confirmed.

**Found by** a second reader of the fix: so nearly every start lengthened the manifest, and on a full disk one of them could fail to open the store (P19). Such a start now forgets the oldest segments that were never begun,
until the manifest fits, if need be also the one that it would have added. **Test.** `Archives.OpenAgainAndAgain…`.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
