# S11: a cursor compared only eight bytes of a hash

**How it showed.** It was read in the code. An origin can find two blocks whose hashes share eight bytes with about 2^32 tries. A ledger that had read
one could then go on after the other, at another node, with no fault.

**Fix.** A position carries the block's whole hash. The eight-byte mark stays in tips and notes, where it tells an honest origin which of its own histories a peer holds.
A tip knows only its last block's hash, so after a last block without batches, which no honest origin writes, a reader at that tip is told of another history.

**Test.** `Trimming.ACursorIsComparedByItsWholeHash`.

**Cost.** In the API, `Position.mark` and `Run.mark` became `hash`: 25 more bytes for each. Stored cursors of the old form do not carry over. The
`custody` record grows by 24 bytes for each stream of each consumer.
