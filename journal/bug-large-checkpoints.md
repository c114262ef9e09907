# A stream with thousands of producers was never trimmed

**Found by** a tester of the core.

**How it showed.** A member had 3,800 producers that left gaps in their numbers. Nothing of its stream was trimmed, it sent without load, and its status named nobody.

**Cause.** Its checkpoint had 8.8 MB. [All unfinished documents together](bug-s3-members-exhaust-memory.md) could have 8 MiB, so each voter dropped it and began again.
And the records `floors` and `states`, which hold the numbers of all streams, were refused above 16 MiB, without a word.

**Fix.** Besides the 8 MiB, there is room for one floor and one proposal of each stream, as large as its producers in the roster can make them. A record may have 1 GiB, which is the worst case of 200,000 producers.
A node that cannot store its floors, for that or any other reason, logs an error. Without `states` it only starts more slowly.

**Tests.** `GreedyMember.IsNotMistakenFor…`, `….ARecordHoldsTheNumbers…` and `FullDisk.ThatTakesNoFloorSaysSo`.

**Cost.** Liars can make a node hold 10 kB more for each producer in the roster. An older program takes a record of over 64 MiB for damaged.

## Many holders of one large floor

**Found by** a second reader of the fix.

There was room for one copy of a floor, but a node asks one more holder in each exchange, in case the first is a liar. Once the copies outgrew the room, the longest was dropped, again and again.
So a member that came late, or had lost its replicas, never got a floor of some megabytes that a dozen others offered.

**Fix.** Where the copies of floors may not all fit, no further holder is asked while one that was drawn by lot fills a window in each exchange.

**Test.** `GreedyMember.IsNotMistakenForEachOfMany…`.

**Cost.** If the first to offer and the one that is drawn both lie, they can hold such a floor up for an exchange for each 8 kB that it may have. Then the lot is drawn again.
