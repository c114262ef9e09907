# H3: a large block was gathered, thrown away, and gathered again

**Found by** the audit, with seed 802, and traced by the outside review of 88358b7.

**How it showed.** An origin saved 16 MiB, restarted, saved a small batch, and restarted again. Every member gathered the large block twice, the second
time from the origin's one uplink. The audit's seed 802 waited for over two minutes.

**Cause.** A block from before the previous incarnation passes only once its origin has said where that incarnation ends. A member finds that out when it has
verified the block. It asked, dropped all that it held of the stream, and fetched it again. The origin sends no tail through the relays twice, and it counted
a round that it had cancelled as one that had gone round.

**Fix.** The replicator *holds* what is verified until the answer comes, also through further restarts of the origin, and gathers no more of that stream meanwhile.
The same goes for a starting node that has not heard the origin yet. A newcomer that may take nothing yet gathers nothing. A cancelled round does not count.

The multicast cannot push a whole block out of its memory, and a hostile origin can put its answer off. So a hold lasts for one lease at most, and all streams
together hold no more than the largest block and a megabyte. Beyond those bounds a block is dropped as before. So is one that a fence excludes, one that was
verified under a roster that has since changed, and one that the disk refuses: nothing says that such a block will ever be taken as it is.

**It came back.** On a crowded core, seed 802 still broke in three runs of six. A restarted origin hands out nothing of its tail until enough members have answered it. If two of them asked for the tail before that,
the round ended at its first read, and counted as having gone round. Everybody then fetched the block from the origin alone, behind the live streams. A round that cannot be read now does not count either.
Five runs of five [then passed](promise-checks.md#the-seeds-of-issue-31). The test is `Respreading.EndsOnAFailedReadAndThenGoesRoundOnce`.

**Tests.** `AHugeBatch.IsNotGatheredAgainForTheAnswerToOneQuestion`, ~~HeldBlock.…~~ and `Respreading.BeginsAgainIfTheStreamWasSoughtMeanwhile`.

**Cost.** No format changes. While a block is held, the other streams have that much less memory. `blocks_fenced` no longer counts blocks that only wait.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
