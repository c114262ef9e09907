# A rewind to a cut left some streams ahead

**Found by** a second reader of the order, on real processes.

**How it showed.** `consumer set books --cut 1 --rewind` succeeded. Fifteen seconds later the ledger could not read cut 2, since one of its batches had been trimmed.

**Cause.** A cut's counts end with the last stream that has a batch, and a commit moves only the streams that it names. So a rewind missed every later stream: a quiet member with a high id, and each newcomer.

**Fix.** A cut is a position in every stream of the roster.

**Test.** `test_a_rewind_to_a_cut_takes_back_the_streams_that_had_no_batch_then`.
