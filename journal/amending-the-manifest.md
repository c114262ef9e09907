# A sync that costs what has changed

**The problem.** Each sync of the replicas copied every stream's extent, visited every segment, opened three files and wrote the manifest twice. Among a thousand members that is 200 kB for a block of one kilobyte.
A profile of 250 nodes gave it 16% of their CPU. [Syncing less often](bug-thousand-syncs.md) had only traded that for latency.

**The decision.** A sync appends an *amendment* to the manifest: the open segment's size, and the streams that have moved. [The format](../src/store/README.md#the-manifest-and-named-records) is in the manual.

## Options

Only the last was built.

| | why, or why not |
| --- | --- |
| Write only the open segment's size, and find the ends by a scan | The least to write. But a damaged last block would no longer say whose it was, nor what its hash is. So it could be neither reported nor mended. |
| A log of changes in a file of its own | A log with a damaged end looks like a shorter log. [Telling torn from damaged](torn-or-damaged.md) rests on counting spoiled copies, and would need a new argument. |
| A fixed slot for each stream | Six streams dirty six pages, and no checksum covers the whole. |
| **Amendments inside each copy's envelope** | Chosen. The header has the length, and one checksum covers all, so a copy is whole or spoiled exactly as before. Opening did not change. A write is the header and the tail, and the checksum is combined from the two. |

The manifest is written anew when its file is full, which leaves room for half its size, and whenever all three copies are written anyway.
A sync after mere appends also skips the survey of the segments, and the files stay open between amendments. Those two were not timed apart.

## Measured

    tallyrun-store-bench /dev/shm --replicas 999 --batch-bytes 1000 --block-batches 1 --sync-blocks 4 --kept-blocks 100000000 --seconds 0.7

The median time of four appends and a sync, in microseconds, to the nearest ten. Three runs in turn, on a busy machine:

| streams | `141f985d` | `38ee0ad4` |
| --- | --- | --- |
| 59 | 60, 70, 70 | 40, 50, 40 |
| 999 | 450, 430, 470 | 50, 50, 40 |

`ManyStreams.CostASyncNothingUnlessTheyHaveMoved` counts the bytes: under 1,000 a sync among 150 streams, with the rewrites.

## What it costs

A copy that is damaged or deleted while the node runs used to be renewed by the next two syncs. Now it may wait for the next rewrite, which among a thousand members is a few hundred syncs away. The origin log has one stream, so its blocks still get a whole manifest.
