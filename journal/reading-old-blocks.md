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
Our third is that direct writes turn a busy disk's latency into lateness, of which the node tolerates 130 ms, where it tolerates 500 of a sync. So such a disk now [gets the page cache](direct-writes.md). We had no idle machine left to time that.

## What is left

**Both aims are missed:** about half of the link's spare rate, and shares of 0.75. The shared disk had nothing to spare, so this lab cannot show what four disks would do. The full 10 GB were not run.

Holders read twice what they send. A record has one checksum, so a part of a block costs all of it, and neighbouring requests go to different holders. Keeping a stream with one holder, or a checksum for each 64 KiB, would end that.
