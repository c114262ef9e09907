# B177: an archive that lacked no batch failed `verify` for good

Outside tests of 0.6.0 let an archive rest for longer than the retention, with the order on, and later retired a voter's key. `verify` then said that nothing proved the first batches, with every roster.

**Cause.** A consumer holds by sequence. The blocks behind the archive's end that had only the order's entries were trimmed, so the archive went on with a new part. No hash led from the old part to a later certificate, and its own stopped counting with the key.
An epoch block does the same without the order.

| option | |
| --- | --- |
| Accept the old certificate under the roster of its time | Keys are retired because they may be stolen. |
| Link the parts by the tip's mark | It has 64 bits, and names only the last block with batches. |
| Commit one batch less | An idle voter's stream would never be trimmed, and one without batches cannot be held. |
| **Hold by height too** | Taken. |

**Fix.** `archive` sends each stream's height with its commit. The node stores it with the consumer, and signs no watermark above it. It is void once somebody else moves the consumer on, and gives way to `consumers.longest_lag`.
Both fields are additive: an earlier node ignores the request's, and drops the record's. After a lost disk the consumer holds every stream from its first batch, so only a stream without any can break. `verify` asks for no proof of such a part.

**Cost.** A resting archive keeps the order's blocks on every disk too. The consumer's record grows by about a dozen bytes a stream.

**Tests.** `OwnedConsumer.HoldsBlocksWithoutBatchesIfItKeepsWholeBlocks`, and `test_an_archive_that_rests_stays_in_one_piece_though_the_order_fills_idle_streams` in `tests/shipping/archive_gaps_test.py`.

**A fault in the fix.** `verify` went by a part's end alone. An origin could sign a batch 0, whose part ends before batch 1 too, and it passed as committed. A part must now also begin there: `AnArchiveInTwoParts.…`.

## Two more ways into pieces

A tester of the fix found both, with plain use.

| how | cause | fix |
| --- | --- | --- |
| A leaver's stream is closed with `--trim` while the archive rests. | The order to erase waits only for batches. | A node trims no block above its own archive's height, whatever the floor. It keeps the whole stream meanwhile, and status names it as the holder. |
| The archive is put back from a backup. | Its later commits had let the entries after that backup go. | The two parts are linked. |

**The link.** A block that has only an entry names the whole hash of the last block with batches, in its terms, and the voters check that. A node keeps the seal of the block at its floor, and the next block's hash fixes that seal.
So `FetchBlocks` gives the seal, `archive` keeps it in a file, and `verify` asks no certificate of a part that it links to a proven one. That also mends a rest beyond a longest lag, or a suspension, which missed no batch.
It is not in the index, since 0.6.0 refuses an index with an unknown field. If the node gives no seal, `archive` says at once that the roster must be kept.

An archive that began behind a stream's last batch has none to link. It takes a new note of the trim, and `verify` asks no proof of parts without batches that the note excuses. The time that it prints is then the later one.

**Tests.** `AnOrderToEraseEntries.…`, `AnArchiveWithALink.…`, and `test_a_backup_that_lacks_only_trimmed_entries_needs_no_old_certificate`.

## What is left

An archive that is in pieces already stays so, since the links are erased at every member. A seal links nothing if its block opens an epoch, and a node has none while its trim lags behind its floor.
Behind a suspension the earlier part may have no certificate at all. Without a seal, no roster then lets it pass.
