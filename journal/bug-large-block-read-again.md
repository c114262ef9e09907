# Holders read a whole block of 16 MiB for every 11 kB that was asked of it

**Found by** the audit's seed 811, on a crowded core.

**How it showed.** A wiped member had nothing of one stream after 120 s. The stream began with a block of 16 MiB, which all the others held.

**Cause.** With a retention of 400 s the block is never trimmed in time, and the episode `wipe_while_a_holder_is_away` showed it at the first try. The member gained about 70 kB/s of that block, and every other stream was as slow.
It dropped next to nothing, and had 4.8 MB/s to spend on repairs. But a quarter of its requests timed out, and many were refused as busy.

A record has one checksum, so a holder read all of a block to serve any part. It kept the block in its cache, whatever its size. But the replicas' cache is 8 MB by default, so the next block of any stream pushed it out.
Each request then cost 16 MiB of reading, on the one thread that serves all repairs.

**Fix.** The pass that checks a block notes the running checksum after each 64 KiB (`store/piece_checksums.h`). Any later part is read and checked alone. That holds for any number of large blocks at once, and for smaller ones that have left the cache.
A block of over 1 MiB is no longer put into the cache for a peer, so the rule that made room for it is gone.

| that episode, starved, one run each | before | after |
| --- | --- | --- |
| until the wiped member had a fresh batch of everybody | over 120 s | 30 s |
| of its requests, timed out | about a quarter | next to none |

With the audit's own retention, at a load near 100, the episode then passed three times of three, in 74, 77 and 86 s. In the last, which was traced, a backlog of 42 MB shrank steadily, and few requests timed out.
We first suspected the pace of requests, and let a member that is behind make up for all of a late turn. It then took 115 s, so that change is not kept.

**Tests.** `LargeBlocks.…` and `SmallerBlocks.…`.

**A fault in the fix.** **Found by** a tester of the fix, by reading. One lock kept two threads from checking the same block, so one read that hung held up every large block of its store.
They now take turns for each block: `TheCheckOfALargeBlock.…`.

**Cost.** No format changes. Each store keeps up to about a megabyte of checksums. A part costs the reading of the one or two pieces that it touches. Damage that comes after the first pass is found when its piece is read, or by the scrub.
