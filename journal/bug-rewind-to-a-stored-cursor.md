# A rewind to a ledger's stored cursor missed the quiet streams

Outside tests of 0.7.0, before its release, restored a ledger and committed its cursor with `rewind`. That returned OK, and the members trimmed what the ledger needed.

A commit moves only the streams that it names, and the cursor of a reader of all streams named only those that had had a batch.

A subscription's first response now names every stream, so both libraries' cursors do. It leaves out one that is unread and trimmed already, since every commit of that position would be told that it comes too late. The example ledger, which keeps its own positions, names the others when it commits.

**Cost.** A subscription whose cursor lacks a member costs the engine one status, as one with `START_OLDEST` does.

**Test.** `test_a_rewind_to_a_subscribers_cursor_takes_back_the_streams_that_had_no_batch_then` in `tests/shipping/consumers_test.py`.

## What is left

A cursor cannot name a member that joined after it was stored, and one from `Seek` leaves out the streams that have nothing older. To take every unnamed stream back would break the documented rewind of one stream.
