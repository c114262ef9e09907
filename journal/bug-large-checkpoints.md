# A stream with thousands of producers was never trimmed

**Found by** a tester of the core.

**How it showed.** A member had 3,800 producers that left gaps in their numbers. Nothing of its stream was trimmed, it sent without load, and its status named nobody.

**Cause.** Its checkpoint had 8.8 MB. [All unfinished documents together](bug-s3-members-exhaust-memory.md) could have 8 MiB, so each voter dropped it and began again.
And the records `floors` and `states`, which hold the numbers of all streams, were refused above 16 MiB, without a word.

**Fix.** Besides the 8 MiB, there is room for one floor and one proposal of each stream, as large as its producers in the roster can make them. A record may have 1 GiB, which is the worst case of 200,000 producers.
A node that cannot store its floors, for that or any other reason, logs an error. Without `states` it only starts more slowly.

**Tests.** `GreedyMember.IsNotMistakenFor…`, `….ARecordHoldsTheNumbers…` and `FullDisk.ThatTakesNoFloorSaysSo`.

**Cost.** Liars can make a node hold 10 kB more for each producer in the roster. An older program takes a record of over 64 MiB for damaged.
