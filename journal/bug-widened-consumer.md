# After a wipe, a commit turned a consumer of some streams into one of all

**Found by** a tester of the clients, on real processes.

**How it showed.** A consumer of one stream committed it again after its node was wiped, as the error advised. The other streams were then never trimmed, and there was no `(lost)` to remove. That breaks P29 and P31.

**Cause.** A commit creates a consumer of all streams, also one whose scope was lost with the disk.

**Fix.** Its scope is then marked as forgotten. It holds everything until it next subscribes, which says what it reads.

**Test.** `Consumer.OfOneStreamIsNotWidenedByItsFirstCommitAfterAWipe`.

**Cost.** A third value of the scope in the `custody` record.
