# B127: `Producer.flush` did not return while other threads submitted

An outside test of the clients found it. It still waited after 25 s.

**Cause.** It waited for a moment with no unanswered batch, in C++ too.

**Fix.** It waits for those that were submitted before it.

**Cost.** A set of the unanswered batches.

**Test.** `test_a_flush_does_not_wait_for_later_batches` and `Client.FlushesWhileLaterBatchesKeepComing`.
