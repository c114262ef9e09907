# L2: one passing read error lost saved batches

**Found by** the outside review of 88358b7.

**How it showed.** One `EIO`, in a start or in the scrub, and an intact block was never read again. After a burst of them the next start deleted
the segment. Three on the manifest reset the origin log, and a sequence got two receipts.

**The cause.** A failed read counted as damage. The block left the index, and so its segment's table, which every later start trusted.

**The fix.** Only a read that succeeds can show damage ([the rules](../docs/disk-format.md#what-opening-finds)).

- A refused block stays in the index. It is tried again every second, and fetched from peers meanwhile. Readers wait, and go on by themselves.
- A start reads everything before it changes anything. It neither cuts nor seals a segment of which a read has failed, and does not start if no copy of the manifest or of a record can be read.
- Custody concludes nothing from a failed read. A voter took it for another history, the trimmer trimmed or jumped without comparing, an origin
  disowned the block or named too late an end of an incarnation. Each now asks again, or does not answer.
- A spoiled manifest together with damaged last blocks was indeed taken for a torn tail. Each sync now writes two of the three copies.

Two things remain. After ten minutes of failures a block is reported as damaged, or a bad sector could stop trimming for ever; the store still keeps and tries it.
And bytes past the last sync, which were never confirmed, count as torn if a start cannot read them, because a power loss can leave such a sector.

**The tests.** The suites `Unreadable` of the store and of the engine, among them `Unreadable.NoRunOfFailuresInAStartCostsAnything`, which fails each call of a start in turn;
`Damaged.TheLastSavedBlockIsNotTakenForATornTailIfACopyOfTheManifestIsSpoiledToo`; `ArchiveModel.AgreesWhileReadsAndOpensFail`. The fault simulator now draws failing reads and opens.

**Found afterwards.** With two copies of the manifest spoiled, one failed read in a start voided the last confirmed block; that start now refuses
(`Unreadable.TwoSpoiledCopiesOfTheManifestDoNotMakeATornTailOfAnUnreadBlock`). And a disk that was away for ten minutes turned all that was asked of it into damage,
with advice to give it up. Those minutes now count only while the disk works otherwise (`Unreadable.ADiskThatIsOutOfOrderMakesNoDamageHoweverLongItLasts`).

Even ten minutes prove nothing. For such "damage" a node cut off the end of a stream, which may have been the only copy and the proof of a fork, and gave up what a late consumer held. Both now take
`Archive::proven_damage`: `Unreadable.ForLongIsNoReasonToCutOffAnEnd`, `Unreadable.ForLongIsNoReasonToGiveUpWhatAConsumerHolds`. If such a sector stays bad and no peer has it, that stream waits at that node, with an alarm,
until the consumer is moved on, or the replicas are moved aside.

A node that can read no copy of a record exits rather than waits. Without it, it cannot even say who it has promised what, so it could serve nothing; its error names the file, and systemd repeats the start.

**The cost.** A save takes three syncs, not two. That was lost in the noise of a machine at a load of 63, and has not been timed on a quiet one: `tallyrun-store-bench --batch-bytes 512 --block-batches 200`, alternating, had
medians of 6.0, 4.9 and 2.6 ms before, and 7.9, 4.7 and 2.3 ms after. A start may refuse until the disk works. The manifest has a third list, so the disk format changes.
