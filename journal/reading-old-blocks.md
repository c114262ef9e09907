# Catching up from a disk

## The problem

A member with 11 GB to fetch once got 92 MB/s, and the others fell from 110 to 66. It should get 80% of what links and disks have to spare, while they keep 95%.

`lab/catching-up.toml` is such a case: four members at 5 Gbit/s, with 240 MB/s of live streams. After an absence of 9 s the link allows 6 s. The flow simulator, whose reads are free, takes 7.4 s and slows nobody. So the rules are not the limit.

## The store alone

`tallyrun-store-bench --read` reads a quarter of the streams with an empty page cache. One thread, one run each, on a busy machine, in MB/s:

| 59 streams, blocks of | | a replay | requests of 1 MiB | of 64 KiB |
| --- | --- | --- | --- | --- |
| 16 kB | one by one | 112 | 130 | 164 |
| | prefetched | 372 | 307 | 407 |
| 500 kB | one by one | 350 | 458 | 334 |
| | prefetched | 446 | 550 | 377 |

A stream's blocks lie among the others', so each cost the disk's whole latency. The index knows where the next lie, and `POSIX_FADV_WILLNEED` asks for them with no thread or buffer of ours. Blocks of 2 kB stay at 75 to 100 MB/s: each request costs this virtual disk about 15 µs of CPU.

What peers read also went into the block cache, and pushed out what live subscribers were about to ask for. It no longer does. That cost requests of the origin log a fifth: 1,220 against 961 MB/s.

## Four real nodes

`tallyrun-lab run lab/catching-up.toml --on-disk`, with an absence of 17 s, so 4 GB, for which the link needs 11.4 s. In turn on a fresh 32-core machine. All four share one disk.

| | caught up after, s | bystanders' share | refused |
| --- | --- | --- | --- |
| `8e61fad5` | 23.7, 24.6, 26.2 | 0.97, 0.83, 0.96 | 0, 0, 20 |
| `eff94dc8`: prefetching, direct writes, freeing in slices | 23.5, 20.8, 24.6 | 0.52, 0.50, 0.34 | 5,240, 11,043, 19,105 |

We had made it worse. With an absence of 9 s on another idle machine, we read the disk's counters each second, one run each:

| | caught up after, s | share | what the disk did |
| --- | --- | --- | --- |
| as above | 13.0 | 0.87 | Busy throughout, at 2.1 GB/s. It read up to 1,300 MB/s. Then it discarded 3.2 GB in one second, and wrote little |
| no readahead by the kernel; freeing for an eighth of the time | 15.3 | 0.76 | Busy. It read up to 1,000 MB/s for 350 that were sent, and discarded at most 140 |
| and writes of up to 60 MiB, not 7 | 15.7 | 0.75 | Nearly always busy. The member that was behind held the origins to as little as 30 of 80 MB/s |

Slices alone had not ended [the pause of a large trim](bug-trim-inside-the-sync.md): a disk that discards does little else meanwhile, however small the slice. Now the upkeep rests seven times as long as a step took. A busy store does not grow for that, since it writes over what is not yet freed.

The kernel's readahead, 8 MiB on this disk, fetches other streams' blocks. Ending it saved bytes here, but no time. Larger writes, our second guess, changed nothing.
Our third is that direct writes turn a busy disk's latency into lateness, of which the node tolerates 130 ms, where it tolerates 500 of a sync. So such a disk now [gets the page cache](direct-writes.md).

## Who reads, and who slows the origins

We then counted each thread's reads and CPU, each second. One run each, on an idle machine. The first has an absence of 9 s, and the others of 7 s, for which the link needs 4.7 s.

| | caught up after, s | share | refused | bytes read for each one sent |
| --- | --- | --- | --- | --- |
| with the page cache for a busy disk | 17.7 | 0.64 | 11,121 | about 3 |
| and long stretches from one holder | 12.2, 14.1 | 0.74, 0.62 | 0, 469 | about 2 |
| and a lab that reads less | 11.2 | 0.61 | 413 | about 1.2 |
| and a muted member that goes by its link (`49333027`) | 11.6 | **0.997** | 0 | about 1.2 |

- **Stretches.** A record has one checksum, so a part of a block costs all of it, and neighbouring requests went to different holders. Now a backlog stays with one until another would answer a fifth of a round trip sooner.
  At first that held from 1 MiB on, as in the table. On crowded hosts with slow links, a simulated member then stayed over five seconds behind, which a test caught. Now it holds from 128 MiB on; that was not timed on a disk.
- **The lab.** Its disk that forgets read all that a node overwrote on that device, also in files that it could not restore. We had blamed the walks for checkpoints.
- **The origins were slowed for nothing.** The member's own requests made its disk late, and it then reported about half of an intake that had been cut to drain that queue. But nothing comes unasked to a muted member.
  Now it only asks for less, and slows the origins once its backlog has stopped shrinking. That run also had other work on the node's threads.
- **Wrong guess: always write directly.** The member's subscriber then read up to 570 MB/s from the same disk, and the origins fell to 130 to 150 MB/s.

In the flow simulator `crashes` still catches up in 11.3 s, and `away-at-peak` keeps a share of 0.898. Beside 0, 1 and 50 [replays](bug-replays-starve-the-ledger.md), the live p99 is 85, 93 and 93 ms.

## What is left

**The rate is missed:** the member gains at 40% of the link's spare rate, counted from its process's start. It needs about 3 s to start. It then takes 520 of the link's 599 MB/s, but only 215 while it fills the page cache for the first time,
which on this virtual machine takes its writer a whole core. That is less than the live streams, so the origins were slowed again for the last two seconds of the load.

**The full 10 GB have no valid run.** In the only one the host withheld four cores, and batches were refused before the member had even returned. It caught up in 52 s, where the link allows 28, with a share of 0.20 and 76,558 refusals.
All four nodes share one disk, which carries about 1.8 GB/s in all, so this lab cannot show what four disks would do.
