# An archive dropped the batches that its node had kept for it

**Found by** an outside test of sixty members. After a suspension, a node kept batches before [its gap](bug-b107-short-copies.md) for the archive. `archive` left them out, called them trimmed, and committed past them. The node then erased their last copy.

**Cause.** The writer forgot at a skip whatever no certificate covered yet. That was harmless while a node went on past a gap only after the archive had committed. Once a copy could have blocks on both sides, one round appended the first and skipped to the second.

**Fix.** A skip first makes durable what was appended. The writer does so itself, so no caller can forget it.

Reading for the same mistake found two more:

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An archive that was put back from a backup did not hold a stream that had begun since. | Its rewind named only the streams in its index, so the consumer stayed ahead in that one. | It names all that the consumer has. | `test_a_backup_holds_back_a_stream_that_has_begun_since` |
| A full file could end in blocks that `verify` takes for altered. | A run was killed, and the next began further on, so it overwrote only some of them. | A file is cut when it is full. | `AnArchivesWriter.LeavesNothingOfAKilledRunInAFullFile` |

**Cost.** An archive that is begun at a node with a gap has that gap too, and `verify` names it.

**Tests.** `test_an_archive_keeps_what_its_node_has_kept_for_it_before_a_gap`, `AnArchivesWriter.KeepsWhatItHasAppendedBeforeAGap`.
