# A node skipped batches that its peers held, while its link dropped large packets

**Found by** a tester of [the fix for short copies](bug-b107-short-copies.md#a-loss-that-the-first-version-caused), which caused it.

**How it showed.** A node's copy ended below the governors' floor, and for 30 s its link dropped only large packets. It omitted committed batches for good, though two peers served them.

**Cause.** The trimmer took a time-out beside live peers for proof that nobody held the next block. Heartbeats still passed.

**Fix.** That part of the earlier fix is undone. A node omits only below the voters' floor, which proves that the others have released those batches.

**Test.** `ACopyThatGetsOnlySmallPackets.…`.

**Cost.** Below the governors' floor, [a short copy waits again](bug-b107-short-copies.md#what-is-left). To end that wait safely, each member would have to say that it lacks the block.
