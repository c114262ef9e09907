# A subscriber had its node store what it had only read

**Found by** a tester of the clients.

**How it showed.** A library's subscriber named its origins and a consumer. It had read 100 batches and committed 10 when its node lost its disk. It connected again by itself,
and the node then had the consumer at 101. All members trimmed the other 90, and after a crash the program resumed behind them, without an error.

**Cause.** After a break both libraries send the cursor of what they have read. They left the name out only if they followed all streams, and a node stores a cursor that comes
with a name that it has lost. [The fix of L10](bug-l10-partial-commit.md) had meant to leave it out always.

**Fix.** They do. The consumer then counts as lost until the program commits.

**Tests.** `Client.DoesNotCommitWhatItHasOnlyRead…`, and `test_what_was_only_read_is_not_committed…` for Python.

**Cost.** None.
