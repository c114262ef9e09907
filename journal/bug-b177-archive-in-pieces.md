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

## What is left

An archive that is in pieces already stays so, since the links are erased at every member. It also still breaks where a longest lag or a suspension lets the members trim what it holds.
