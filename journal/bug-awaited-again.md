# A C++ producer's `await` failed for ever

**Found by** a tester of the clients.

**How it showed.** A producer outlived two restarts of its node and one retention. From then on every `await` said that batch 1 was trimmed, although an earlier one had confirmed that batch.

**Cause.** It asked each time about the last receipt of every incarnation, and the node cannot match a trimmed one.

**Fix.** It remembers the level that was confirmed, and does not ask again.

**Test.** `Client.DoesNotAwaitAgain…`.

**Cost.** None.

An old receipt that was never confirmed at that level still ends every `await`, and must: a caller that repeats it until it succeeds would otherwise take a lost batch for held.
