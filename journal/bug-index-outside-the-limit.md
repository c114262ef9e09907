# The store's index lies outside the memory limit

**Found by** a reviewer, by reading.

**How it showed.** The index kept 104 bytes for each run of up to 128 blocks of one stream in one segment, in vectors that may be half empty. No share of `memory` is set aside for that (P50).
A billion retained blocks so took 0.8 GB or more, which with blocks of 200 bytes is a store of 200 GB. One hostile origin can write such blocks (P46), as fast as they are checked.

**Fix.** The more runs there are, the longer are the new ones, up to all that a stream has in a segment. No format changes, since runs are only in memory.
These are the bytes of the runs, in a catalog that was given the tables of full segments; no node was run that long. The figures for before are computed.

| busy origins | blocks | before | now |
| --- | --- | --- | --- |
| 1 | 100 million | 81 MB | 2.2 MB |
| 1 | a billion | 812 MB | 7.6 MB |
| 60 | 100 million | 95 MB | 19 MB |
| 1,000 | 100 million | 317 MB | 317 MB |

**Tests.** `TheIndex.…` and `LongRuns.…`.

**Cost.** A read of old, small blocks first loads more of a table: 1.3 MB at most, at a billion blocks. And a page of a table that the disk refuses makes a longer run unreadable, until peers have mended it or a start has searched the segment.

## What is left

Each stream still has a run in each segment, and a segment has at most 32,768 blocks. So the slope is lower, but it is there, and among a thousand busy origins the fix gains nothing.
Larger segments would keep more entries in memory while they fill. Refusing blocks once a share is used would stop a network whose disks have room.
The mend is runs that span segments, behind an index on the disk. Damage, compaction and the removal of segments all rest on a run's having one segment, and that was not rebuilt. [Index files](index-files.md) later mended it.
