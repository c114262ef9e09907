# S11: a cursor compared only eight bytes of a hash

**Found by** the outside review of 88358b7.

**How it showed.** It was read in the code. An origin can find two blocks whose hashes share eight bytes with about 2^32 tries. A ledger that had read
one could then go on after the other, at another node, with no fault.

**Fix.** A position carries the block's whole hash. The eight-byte mark stays in tips and notes, where it tells an honest origin which of its own histories a peer holds.
A tip knows only its last block's hash, so where a closed stream ends in blocks without batches, which no honest origin writes, the node's copy links a
reader's position to that end. Only a node without that copy cannot tell, and says "another history".

**Tests.** `Trimming.ACursorIsComparedByItsWholeHash`, `ClosedJunk.ThatEndsInABlockWithoutBatchesIsNotCalledAnotherHistory`.

**Cost.** In the API, `Position.mark` and `Run.mark` became `hash`: 25 more bytes for each. Stored cursors of the old form do not carry over. The
`custody` record grows by 24 bytes for each stream of each consumer.
