# Freeing the segments that a kept stream shares

**The problem.** During an absence each node keeps a few streams and trims the rest. But all replicas share their segments, so one kept block held a whole file. In `long-absence` [the disks grew by 24,000 MB](keepers.md#measured-the-disks-figure-is-missed),
where the kept blocks are 1,800. The compactor ran only on a nearly full disk, and put its copies among the newest blocks, where they were soon in the way again.

**The decision.** Custody names the streams that are *pinned*: kept past their retention for longer than a floor takes. A segment is compacted as soon as it has only pinned streams left, and is more than half waste.
That is the moment at which a healthy network would remove it. The copies go into segments that have nothing else.

## Options

A node keeps a part *k* of the bytes, which among sixty members is 7% on average. The losers were not built, and their costs are counted.

| | bytes written for each one stored | why, or why not |
| --- | --- | --- |
| A second open segment, for the streams in which a node ranks high | 1 | Every sync would have two files to flush, also while nobody is away. Cuts, opening and the manifest all assume one open segment. A stand-in, a slow consumer and a closed stream would still need a compactor. |
| Punch holes where blocks are trimmed | 1 | It frees nothing of blocks under a page, and not every file system can. A disk that discards [writes little meanwhile](reading-old-blocks.md#four-real-nodes). |
| The old compactor, run whenever there is much waste | grows with the absence | Its copies mix with new blocks, so they are copied again until they fill half of their segments. That also doubles the room. |
| Segments of copies, whenever there is much waste | over 1 in a healthy network too | With a short retention, half-empty segments are normal, and empty by themselves in seconds. Waiting to see whether they do costs 300 MB in this scenario for each second. |
| **Segments of copies, for pinned streams** | 1, and 1 + *k* during an absence | Chosen. The format is unchanged, and a healthy network pays nothing. A kept stream also comes to lie in one piece, which is how a returning member reads it. |

## What had to be right

- **A start trusts segments by their numbers.** Those below the open one are durable in full, a later copy counts, and a cut voids all lower numbers. So the compactor takes 256 numbers between two active segments, uses one only for older sources, and drops them at a cut.
  Our first design took one number for each step, and so would have ended the active segment many times a second.
- **A copy must not outlive its block.** Sources are synced first, and the file has a spare's name until it is durable.
- **Pace.** A step copies 16 MiB, outside the appender's lock, and rests as long as it took. It looks only at the catalog's roots, whose number is bounded.
- **Folding hid the waste.** With few roots, a test kept 1.49 MB for 1.0 that were live: an index file swallowed the segments that were next. Now folding waits while the compactor has work, up to eight times the usual roots.

## Measured: most of the waste is gone, but the figure is missed

`tallyrun-lab run scenarios/long-absence.toml` on a fresh 32-core machine, and the same without its event and with 20 s scored. The new figures are one run each.

| `disk_peak_mb` | without the fault | with it | growth |
| --- | --- | --- | --- |
| before, seed 1 | 7,674 | 31,845 | 24,171 |
| now | 7,658 | 11,521 | **3,863**, where 3,000 are allowed |

The member caught up in 37 s, the bystanders' share was 0.997, and there was no violation.

The growth is 2,060 MB above the four copies. We did not take it apart, so these causes are estimates. Catching up prolongs the keeping, by up to 740 MB. The member itself holds up to 600 MB before it trims.
And a store of over 128 MiB doubles its segments, so it frees in larger steps. Spares are up to 2,400 MB of both figures, which a node of 5 MB/s could do without.

## B92: a node that keeps over half

Among five to eight members a node keeps more than half of the bytes. It compacted nothing, and so needed room for all streams.
Now, once the disk is getting full, a segment of pinned streams is compacted if a sixth of it is waste. That writes up to five bytes for each that it frees, but only once. The test is `MostlyPinned.GivesBackTheRestOnceTheDiskFills`.
