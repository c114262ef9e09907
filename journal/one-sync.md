# One sync in each step

## The problem

Eight syncs lay in a row between a submission and its delivery: three for the save, three for a voter, and two for the reader's record of commits.
With syncs of 10 ms, as on cloud volumes, a commit took 73 ms longer in the lab. The aim was 35.

A power loss may keep any part of what one sync covers, so a sync cannot prove its own end. A whole marker beside a bad block fits [a tear and damage alike](torn-or-damaged.md).
Either a second sync follows, or the block has a second copy.

## What syncs side by side cost

An append and its syncs on ext4 on a virtual disk, beside other work. Medians of sixty, in turn, in ms.

| bytes | the segment alone | and one copy after it | and two, as before | one copy beside it | which also carries the blocks | two such copies |
| --- | --- | --- | --- | --- | --- | --- |
| 26 kB | 0.52 | 0.68 | 0.89 | 0.66 | 0.66 | 0.74 |
| 260 kB | 1.93 | 2.25 | 2.40 | 2.01 | 2.18 | 2.46 |
| 1.3 MB | 4.01 | 4.13 | 4.29 | 4.62 | 5.30 | 5.40 |

This disk syncs a small write in 0.2 ms, so it gains nothing from a copy, and loses with a large one. No one way suits all disks.

## Options

| | why not |
| --- | --- |
| Four copies of the manifest, written in pairs, as [first designed](shortening-a-commit.md#syncs) | The migration must need no free room, and a fourth file does. A power loss would tear two copies as a matter of course, after which a start trusts no index file. It triples the writes. |
| A voter votes once its segment is synced, and the manifest follows | One power loss and one damage would make it forget a vote in silence. A reboot makes it catch up, but `declare-current` overrules that. |
| The manifest promises blocks whose sync is under way | Every tear would be reported as damage, and might have no holder to be mended from. |
| The reader publishes before its sync | [B33](bug-b33-commit-published-unstored.md) |

## The choice

Two rules, the same for both stores. No file is added.

1. **The second copy is written at once, and synced later.** It stays the oldest, so the next round overwrites and syncs it. There is never more than one that a power loss can tear. An idle store syncs it within a few seconds.
   That alone makes the record of commits one sync, and a round of blocks two.
2. **On a slow disk the first copy carries the round's blocks, and is synced beside the segments.** It promises only the round before. A start appends what the segments lack, so it need not know whether that was torn or damaged.
   The store times its small syncs. It carries what a disk of 200 MB/s writes in that time, from 1 ms on. A larger round is quicker with a second sync.

A confirmed block is still taken for torn only after three faults. They were three damages. Now one of them may be a power loss in the seconds before the second copy is synced. [That was a bug, and was mended later](bug-b169-three-faults.md).

**A fault in the first version.** After a power loss, one copy of the manifest may be the only one to tell of the last round. If a start could read neither that copy nor the segment, it went by the older copies and voided confirmed blocks.
The model test's 600 seeds passed, and seed 1,227 did not. Such a start is now refused, and no start writes an older manifest over a copy that it could not read. 12,000 seeds then passed.

## What it gains

`eight` at a tenth of its load, with `slow_disk` at every site, on a busy machine. Three runs each, in turn, in ms.

| | a sync takes | p50 | p99 | p99 from the offer |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0.01 more | 289 to 292 | 362 to 368 | 374 to 380 |
| now | 0.01 more | 288 to 291 | 364 to 366 | 375 to 378 |
| 0.4.0 | 10 more | 362 to 363 | 437 to 441 | 500 to 508 |
| now | 10 more | **316 to 317** | **392 to 393** | 418 to 426 |

`five-continents`, with 8 s of warm-up and 8 s scored, on a quiet 32-core machine, in turn. Votes were still gathered then.

| | p50 | p99 | the nodes' cores |
| --- | --- | --- | --- |
| as in 0.4.0 | 437, 447, 450 | 507, 519, 529 | 16.5, 14.1, 14.4 |
| now, with RTT/128 between records of commits, and not RTT/32 | 435, 439, 435 | 507, 515, 510 | 16.1, 14.9, 15.9 |
| publishing without a record, as 0.3.0 did | 435, 429, 427 | 509, 502, 495 | 14.3, 15.3, 15.7 |
| now, with syncs of 10 ms | 493, 497, 504 | 589, 590, 602 | 16.3, 16.4, 16.7 |

So the record had cost about 16 ms of p99, and about half of that is won back. The runs of one row differ by as much. The switches are the commit ffa2763e.

**The last row misses the aim**, by 25 to 55 ms. It alone also ran on the lab's disk that forgets, which copies every write, so how much is the lab's is not known.
A new segment then still took three syncs in a row. Now those run side by side too.
The flow simulator, on seeds 1 and 2 with 8 s and 6 s, adds 25 and 27 ms at p50 for syncs of 10 ms, and 21 and 23 at p99. It leaves out new and trimmed segments. Its option `--sync-ms` is the commit b872d9ae.

## Costs, and what is left

- On a slow disk, light traffic is written twice, and the manifest's three files grow to 4 MiB each at most. A write of all copies wipes what they have carried.
- A round of more than 200 kB for each millisecond of a sync takes two syncs. So does a voter at real rates.
- A round that gives up a segment takes four.
- If a carried block must be appended and the disk has no room for it at all, the node does not start. Nor does it if a copy of the manifest is bad and the last segment's end stays unreadable.

## How we know

`InHaste.…` cuts the power at every step, damages any one file, and cuts it again within the next start. `ArchiveModel.AgreesWhileSyncsAreInHaste` mixes both ways with full disks and refused reads.
Each of seven safeguards was removed in turn, and a test noticed. In the lab, `eight` with syncs of 10 ms outlived five power losses of one site and one of all, on two seeds. Half of the fault simulator's disks are slow enough to carry.
