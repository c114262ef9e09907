# A rewind to a ledger's stored cursor missed the quiet streams

Outside tests of 0.7.0, before its release, restored a ledger and committed its cursor with `rewind`. That returned OK, and the members trimmed what the ledger needed.

A commit moves only the streams that it names, and the cursor of a reader of all streams named only those that had had a batch.

A subscription's first response now names every stream, so both libraries' cursors do. It leaves out one that is unread and trimmed already, since every commit of that position would be told that it comes too late. The example ledger, which keeps its own positions, names the others when it commits.

**Cost.** A subscription whose cursor lacks a member costs the engine one status, as one with `START_OLDEST` does.

**Test.** `test_a_rewind_to_a_subscribers_cursor_takes_back_the_streams_that_had_no_batch_then` in `tests/shipping/consumers_test.py`.

A node that has just lost its disk does not know of the trims yet, and names such a stream all the same. That was found by reading, and is open. We let it name a beginning only once it may claim it, and undid that: a subscriber at any node that had just started then left out the quiet streams, and `shipping.consumers` failed with the bug above. The opening would have to wait, or name them later.

## Streams that no cursor can name

That left the stream of a member that joined after the backup, and those that a cursor from `Seek` left out because they had nothing older.

The node cannot tell such a cursor from the documented rewind of one stream, which must leave the other positions alone.

| option | |
| --- | --- |
| Take every unnamed stream back. | A reader by name would get all other streams again after the rewind of one. |
| Refuse a rewind that leaves a stream out. | It breaks the same programs. |
| A flag for "this cursor is whole". | No released program sets it, and a cursor is a plain map in its ledger's database. |
| **Keep the position, and hold the stream.** | It is right under both readings. |

**Fix.** A rewind marks each stream that it leaves out. The consumer holds all that is left of it until a commit names it, and that commit may lie behind the position, as the restored ledger's will. The mark is stored with the consumer.
`Seek` now also names the beginning of a stream that is not trimmed.

At first every commit with `rewind` did that. An outside test set the flag on each commit of one stream, and most streams were never trimmed. So only a cursor that may be a backup's counts: it goes back somewhere, or stays in place and lacks only later members.

**Cost.** After the rewind of one stream, a reader that commits only what has moved keeps the quiet streams' last batches until they move. `consumer list` says so. A node that goes back to 0.6.0 forgets the marks.

**Tests.** `Consumer.HoldsAStreamThatItsRewindLeftOutUntilACommitNamesIt`, `Seeking.NamesTheBeginningOfAStreamUnlessThatIsTrimmed`, and `test_the_list_names_the_streams_that_a_rewind_has_left_out`.

## What is left

A backup that goes back in no stream that it names is not recognised if it is also ahead of the consumer somewhere, or lacks an earlier member's stream. A subscriber's cursor names those.

A reader that resumes *by name* goes on at the old position in a stream that was left out, as the rewind of one stream requires. A restored ledger subscribes from its own cursor, and `consumer set --since` names every stream.
