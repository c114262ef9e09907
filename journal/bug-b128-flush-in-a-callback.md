# B128: `flush` in a callback stopped the producer for good

An outside test of the clients found it. No error came.

**Cause.** The thread that gives the answers waited for them.

**Fix.** A wait on one of the producer's own threads raises `RuntimeError`.

**Cost.** None.

**Test.** `test_a_flush_in_a_callback_raises_and_stops_nothing`.
