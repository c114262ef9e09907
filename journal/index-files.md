# A store that does not age

## The problem

A day of sixty members at 11 MB/s is 100,000 segments, and a day at 20 Gbit/s is 400,000. At `a2d779ac` three things grew with that number.

- Every append, sync and status walked all segments under the catalog's lock. A node whose store had been cut into 100,000 segments spent a core on that, and slowed everybody.
- The index had a run of 104 bytes for each stream in each segment, [outside the memory limit](bug-index-outside-the-limit.md).
- A start read every segment's table.

The manifest and the open files did not grow: the manifest lists streams and no finished segment, and a finished segment is closed.

## Options

Only the first and the last were built.

| option | verdict |
| --- | --- |
| Running totals in place of the walks | Mends the append. Memory and the start stay, and each of a dozen other walks would need a list of its own. Kept for the bytes in use. |
| Runs that span segments, found by a binary search of the tables | Needs no new file. But a stream may skip segments, each probe must check a table of up to 1.3 MB, and a start still reads all tables. |
| Each table also tells where every stream stands | Mends the skipping, but changes the format, and old stores lack it. |
| The index in a scratch file that each start rebuilds | Bounds the memory, and not the start. |
| One level of index files | Memory grows as the root of the segments: by calculation 290 MB for a thousand streams in a million. |
| **Index files over index files** | Chosen. |

The catalog now knows only *roots*: 256 files and 65,536 runs. Beyond either, the upkeep folds the longest row of like neighbours into [an index file](../src/store/README.md#index-files).
A page of runs is a run itself, so one rule makes every level. That bounded every walk without a change to it, and the rules for damage, refusals and compaction still see only plain segments:
whatever concerns a folded one unfolds its index file first. Index files are derived from the tables, so no format changed, and a lost one costs no block.

## Measured

`tallyrun-store-bench /dev/shm --replicas 8 --aged-segments N`: tiny segments on tmpfs, one thread, no block cache, medians of 200 steps. The same driver was linked with `a2d779ac` and given the same segments.
The two ran in turn, three times, on a 32-core machine that was overloaded by other work. Ranges are over the three runs.

| segments | code | append, µs | sync, µs | read of any block, µs | memory, MB | start, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | `a2d779ac` | 14–16 | 28–31 | 8–9 | 1–2 | 0.08–0.10 |
| | `5ac5a3d1` | 4.5–4.6 | 19–20 | 15–16 | 0.3 | 0.01 |
| 100,000 | `a2d779ac` | 2,300–7,300 | 2,700–7,200 | 29–34 | 127 | 6.5–7.8 |
| | the running total alone | 11–16 | 2,100–4,900 | 22–30 | 143 | 5.6–7.8 |
| | `5ac5a3d1` | 3.6–4.5 | 15–20 | 19–26 | 2.0 | 0.14–0.28 |
| 1,000,000 | `a2d779ac` | 43,000–57,000 | 37,000–54,000 | 33–38 | 1,049 | 23–29 |
| | `5ac5a3d1` | 3.6–5.5 | 15–25 | 21–32 | 17.7 | 1.5–1.9 |
| 3,000, of 1,000 streams | `a2d779ac` | 27–44 | 106–175 | 10–14 | 427 | 10–14 |
| | `5ac5a3d1` | 5.2–5.5 | 117–191 | 21–26 | 2.3 | 0.02 |

A status took 43 to 56 ms at a million segments, and takes 2 to 3 µs. Tiny segments flatter the new start: the old one checked 256 MiB of blocks, and the new one only those in segments that are not folded.
The first start of the million without index files took under 22 s and 55 MB, since it folds as it reads. It wrote about 7,900 index files of 595 MB, which is 74 bytes for each stream in each segment.

Nine real members at 6 MB/s each, in one run on 32 idle cores, kept their rate after one store was cut into 100,000 segments. Its threads went from 0.14 to 0.16 cores, and the p99 from 60 to 66 ms.
`a2d779ac` was not run at that rate. In four earlier tries at higher rates or on busy machines, the nodes missed the offered rate even before the store was cut. [A fifth](figures-with-votes.md#not-measured), at a lower rate, ran out of time.

## The roofline

An append is a `statvfs` and a write. A status is little but the first, at 2 µs, so an append of 4 µs is within twice its system calls. On a real disk a sync is three flushes, and all the rest vanishes.
A start must list the directory, to notice a missing segment: `ls -f` took 1.0 s for the million, against our 1.5 to 1.9. We list it twice, once for the records.

## What it costs

- A read of an old block takes about 7 µs more for each level, or one more seek if that page is cold. A small store so reads old blocks more slowly than before.
- Up to a sixteenth of what an index file stands for stays on the disk after it is trimmed, unless the replicas' disk is getting full.
- A start no longer notices that a folded segment is truncated. The scrub does, within a day.

## What went wrong

- **`f127afbe` could serve blocks from behind a cut.** A read clipped its run only by the topmost page, and a page below may have been cut short. The model's 300 seeds and 700 of the fault simulator passed.
  Seed 4,261 of the model showed it, and `627ad2ce` mended it. Our first test for it passed without the fix too: a cut that takes a sixteenth unfolds the file, which hides the bug.
- With both an index file and a table below it lost, we left the segment to the scrub. Until then its gap hid all other damage (seed 1,152). It is now searched at once.

## What is left

- Each segment still takes 16 bytes, so that a lost index file can be done without. That is 16 MB for half a petabyte.
- A sync writes every stream's extent, and so still grows with the members: see the last row.
- The directory is flat. We tried a million files only on tmpfs, with a warm cache.
- All origins share one appender and one catalog lock. Shards by origin can each have an active segment without a change to the index files, whose order rests only on this: a later copy of a block lies in a segment with a higher number.
  The manifest names one open segment, and would need a list.
