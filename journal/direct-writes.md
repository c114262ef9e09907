# From a verified block to the disk and the subscriber

## The problem

A member should store and serve 2.5 GB/s, and add 10 ms at p99 at its ordinary 690 MB/s. It added 20. On a real disk it did not even carry 1,400 MB/s.

Unless it says otherwise, a figure is one run of 3 to 5 s on 32 virtual cores of an AMD EPYC, with ext4 on a virtual disk. "Busy" means beside other work.

## The roofline

One thread writes 1 GiB while another syncs it and a manifest every 4 ms. Busy machine; a fresh file, then one that is written over.

| | MB/s | core-seconds a GB | longest sync, ms |
| --- | --- | --- | --- |
| page cache, 512 KiB a write | 2,114; 3,179 | 0.36; 0.20 | 155; 124 |
| and `sync_file_range` | 2,307; 3,356 | 0.39; 0.18 | 315; 236 |
| `O_DIRECT`, 512 KiB | 1,436; 2,187 | 0.17; 0.12 | 5; 3 |
| `O_DIRECT`, 1 MiB on each of four threads | 1,299; 3,188 | 0.23; 0.07 | 8; 12 |
| `O_DIRECT`, 4 MiB, copied to align it | 1,341; 1,810 | 0.27; 0.18 | 14; 9 |
| **`O_DIRECT`, 4 MiB, not copied** | **2,355; 3,529** | **0.06; 0.04** | 14; 11 |

We had planned a writer for each group of origins. But one thread with large writes beats four with small ones, and more open segments would mean more syncs. A copy loses most of the gain.

## What we built

**Shorter waits** (`b1ccf9c2`). Stores were three turns apart, and syncs 9 ms, which spares a small node wake-ups. Now 512 KiB end the first wait, and 1 MiB shortens the second to a fifth.
`member` went from p50 13.4 and p99 20.3 ms to 8.4 and 13.8. That run had the next change too, of which only the grouping acts in memory. The storing thread went from 0.18 cores to 0.15, and the engine's from 0.38 to 0.50.

**One write for all origins, from where the blocks lie** (`63aab63b`). Whatever comes during a write shares the next. Blocks need no alignment: zeros move a large block to where its pages in the file are its pages in memory,
so only its first and last are copied. A reader of the old format searches past zeros as past damage. The checksum is taken just after hashing, so the writer never touches a block.

`member-on-disk --link 25000 --in 1400 --out 2000`, the same program with and without `O_DIRECT`:

| | in, MB/s | storing, cores | p99, ms | longest pause, ms |
| --- | --- | --- | --- | --- |
| page cache | 999 | 0.99 | 6,571 | 73 |
| direct | 1,410 | 0.23 | 56 | 20 |

And in turn on a fresh 32-core machine, with `--warmup 5 --measure 10 --retention 4`, while a peer fetches 250 MB/s:

| | in, MB/s | storing, cores | p50, ms | p99, ms | longest pause, ms |
| --- | --- | --- | --- | --- | --- |
| `8e61fad5` | 809, 1,292, 1,405 | 0.52, 0.63, 0.63 | 98, 158, 68 | 5,224, 1,137, 255 | 1,634, 292, 131 |
| `eff94dc8` | 1,406, 1,156, 1,123 | 0.18, 0.15, 0.12 | 25, 37, 114 | 333, 2,306, 2,056 | 147, 591, 356 |

There only the CPU is a clear gain: 0.12 core-seconds a GB against 0.5, and twice the roofline. **The rate and the pauses miss their aims**; that disk took 2.7 to 6.6 GB/s for one second.
The node's own saves paused as long, so the whole disk stood still. We suspect [the freeing of trimmed files](reading-old-blocks.md), which was not yet paced. That run was not repeated.

**The page cache is still wanted twice.** A subscriber that is behind could not catch up from a disk that is busy with writing. So the block cache notes what leaves it unread, or is wanted just after, and the store then writes as before.
And a disk that others keep busy makes direct writes late, for which the node slows the origins: [that cost refusals](reading-old-blocks.md#four-real-nodes). So below 768 MiB/s, a write of over 25 ms of the streams ends direct writes for eight seconds. That rule alone [did not end the refusals](reading-old-blocks.md#who-reads-and-who-slows-the-origins).

## Serving

One thread sends 2 GiB to a reader on loopback. Two runs on a busy machine, in core-seconds a GB:

| | TCP | Unix socket |
| --- | --- | --- |
| `send` of 512 KiB | 0.20, 0.23 | 0.24, 0.22 |
| `sendfile` | 0.14, 0.18 | 0.18, 0.13 |
| `vmsplice` | 0.18, 0.16 | 0.14, 0.10 |
| `MSG_ZEROCOPY` | 0.30, 0.40 | |
| `send` of 16 KiB, as for each TLS record | 0.61, 0.50 | 0.33, 0.35 |

`sendfile` would save 0.05, but needs the page cache, which costs 0.16 or more. It would also send bytes that no checksum has passed, from pages that are written over once their segment is a spare.
`vmsplice` leaves the node's own memory in the reader's socket, also after it is used for something else. Neither was built into the node.

TLS records now go to the kernel 256 KiB at a time. Replays of 105 MB on a very busy machine took the sending thread 0.94 to 1.53 core-seconds a GB before, and 0.64 to 0.99 after, in six runs each.
Those also had the next change. A subscriber that is behind gets up to eight responses read in a row, since its sending thread was idle for 18% of the time. That is not timed by itself.

## Beside trimming, a member that catches up, and the scrub

`member-on-disk --warmup 6 --measure 8 --retention 5` takes in 690 MB/s while a peer fetches 250. Three rounds in turn on a quiet 32-core machine, whose disk writes 6 GB/s.
Its store is small, so a throwaway switch made it scrub as one with a day of streams would: 690 MB in each second.

| the scrub | delivery adds at p99, ms | a save at p99 | longest pause |
| --- | --- | --- | --- |
| of the small store | 50, 56 | 12, 19 | 17, 19 |
| of a day's store | 185, 437, 301 | 76, 179, 135 | 107, 136, 144 |
| the same, for an eighth of the time | 53, 49 | 21, 15 | 17, 24 |

The first round's last run was cut off. In the second, the run with the small store found the disk at 800 MB/s by itself, fell seconds behind, and is left out.
So the scrub was the worst gap. A round now reads what fitted into an eighth of a second the last time: 130 to 240 MB here, which reads a day's store in three to five days. It never reads less than a thirtieth of its daily part.

Its place is now kept in the file `scrub`, without a sync. A place derived from the clock would need no file, but a node that runs at the same hours each day would never read the rest.

## What is left

- **One subscription ends at about 2.5 GB/s.** With all 32 cores in use its thread took 0.36 to 0.40 core-seconds a GB: 92% in the kernel, 31% for the copy, 9% for clearing pages.
  So at 2,500 MB/s a subscriber that has once fallen behind stays there: two runs read 2,090 and 2,253. A ledger that fast should divide the origins between two subscriptions; the lab cannot yet.
- Replicas in memory have no `O_DIRECT`. While such a store grows, its writer is full at about 2.2 GB/s, and half of that is the kernel clearing pages.
- Five minutes of `member-on-disk` have no figure. In the only run, a fault of the lab's stand-ins left the subscriber with nothing to read, and after about 290 s the lab found the machine out of memory. We do not know which process had taken it.
