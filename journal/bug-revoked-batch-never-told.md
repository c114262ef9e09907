# A batch that was set aside for good passed for "not yet committed"

An outside test of the clients found it. Its key was revoked while the node was cut off, and `submit` exited with 0.

**Cause.** `Await` waited for a new place that the batch could never get.

**Fix.** It answers `FAILED_PRECONDITION` once the key is revoked. The client sends the batch again, is refused, and reports its number.

**Cost.** None.

**Test.** `Orphans.OfARevokedProducerAreSetAside`.
