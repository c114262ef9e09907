# S11: a cursor compared only eight bytes of a hash

**Found by** the outside review of 88358b7.

**How it showed.** It was read in the code. An origin can find two blocks whose hashes share eight bytes with about 2^32 tries. A ledger that had read
one could then go on after the other, at another node, with no fault.

**Fix.** A position carries the block's whole hash. The eight-byte mark stays in tips and notes, where it tells an honest origin which of its own histories a peer holds.
A tip knows only its last block's hash, so where a closed stream ends in blocks without batches, which no honest origin writes, the roster also names
the last block that has some.

**Tests.** `Trimming.ACursorIsComparedByItsWholeHash`, `ClosedJunk.ThatEndsInABlockWithoutBatchesIsNotCalledAnotherHistory`.

**Cost.** In the API, `Position.mark` and `Run.mark` became `hash`: 25 more bytes for each. Stored cursors of the old form do not carry over. The
`custody` record grows by 24 bytes for each stream of each consumer.

## A reader at the true end was told of another history

**Found by** the fault simulator.

At first the node's copy linked a reader's position to such an end. Once the governors had that stream trimmed, or at a node that lacked its last blocks, nothing did, and a reader
that had every batch got `OTHER_HISTORY`. Comparing marks there would have brought the first bug back. Now `roster close` asks the node for that block's whole hash, with `GetPosition`.

**Test.** `ClosedJunk.ThatEndsInABlockWithoutBatchesIsNotCalledAnotherHistoryWhereNoCopyShowsThat`.

**Cost.** One more method for operators, and an optional field in a roster's end. An end without it is encoded as before.
