# After a wipe, a commit turned a consumer of some streams into one of all

**Found by** a tester of the clients, on real processes.

**How it showed.** A consumer of one stream committed it again after its node was wiped, as the error advised. The other streams were then never trimmed, and there was no `(lost)` to remove. That breaks P29 and P31.

**Cause.** A commit creates a consumer of all streams, also one whose scope was lost with the disk.

**Fix.** Its scope is then marked as forgotten. It holds everything until it next subscribes, which says what it reads.

**Test.** `Consumer.OfOneStreamIsNotWidenedByItsFirstCommitAfterAWipe`.

**Cost.** A third value of the scope in the `custody` record.

## A fault in the fix, and a sibling

**Found by** a second reader of the fix, on real processes.

A consumer of all streams committed them all after a wipe. One `tail --consumer --origin` then narrowed it, without a `(lost)` to show that, and a newcomer's batches were trimmed before it had read them (P28).
The same befell one that came back through a reader for each stream. Now a consumer that has named every stream again is one of all, and `(lost)` holds newcomers' streams too.
So one that had listed every member by name holds a newcomer's stream after a wipe. The tests are `ReturningConsumer.…`.

A third reader found that this missed the likeliest case: a running reader that names every stream comes back while the node still recovers, and a newcomer's batch was trimmed unread as before.
The end of a recovery now applies the same rule, also on an old disk. The test is `ReturningConsumer.ThatNamesEveryStreamWhileTheNodeRecovers…`.

A running `tail --origin` also brought back a consumer that had been removed, as one of all streams, and the others were never trimmed.
`CommitRequest` has a new field for that, `only_these_streams`. The test is `test_a_tail_of_one_stream_brings_its_removed_consumer_back…`.
