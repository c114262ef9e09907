# The figures with votes

## The question

Votes add work, and [the answer to overload](overload-feeds-itself.md) was chosen mostly in the simulator. What do real nodes do with both? [`five-continents`](carrying-votes.md#in-the-lab) was measured apart.

## The method

`a2d779ac` and `4b6a280f` on a fresh 32-core machine (AMD EPYC, 128 GiB, 356,000 to 397,000 signature checks a second). The lab of `4b6a280f` drove both, the older with `--program OLD --feature-level 0`.

    tallyrun-lab run scenarios/thousand.toml --warmup 90 --measure 30 --drain 20 --seed N
    tallyrun-lab run scenarios/true-rates.toml --warmup 8 --measure 7 --drain 10 --seed 1
    tallyrun-lab member --warmup 3 --measure 5 --seed 1    # and with --coalesced 1

Every run is below. We meant to take three of each, but the time ran out. So only the newer `thousand` has three, and no comparison here is a measured gain.

## `thousand`

The lab was valid in all four, and took 3.5 to 4.2 cores. Duplicates and control are the nodes' own counts, summed.

| commit, seed | refused | share | p50, ms | p99, ms | `wire_expansion` | violations | nodes' cores | idle | duplicates, MB/s | control, MB/s | a node's most memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a2d779ac`, 1 | 81 | 0.243 | 26,450 | ∞ | 8.60 | 441 `missing` when the short drain ended | 28.3 | 0.0 | 60.0 | 50.2 | 65 |
| `4b6a280f`, 1 | 496 | 0.772 | 3,201 | 11,224 | 2.05 | 0 | 27.1 | 0.5 | 4.0 | 54.2 | 73 |
| `4b6a280f`, 2 | 0 | 0.993 | 447 | 818 | 1.82 | 0 | 25.2 | 2.3 | 0.0 | 54.9 | 75 |
| `4b6a280f`, 3 | 0 | 1.02 | 851 | 2,717 | 1.78 | 0 | 26.4 | 1.0 | 0.3 | 56.6 | 74 |

The newer nodes did not collapse: all that they saved was everywhere within the drain. **But every run misses the p99 of 600 ms, and seed 1 refused batches.**
Seed 1 misses even the bounds meant for 16 cores, 5 s and an expansion of 2. The fewer cores were idle, the longer the delay.

## `true-rates`

| commit | share | worst origin | p50, ms | p99, ms | nodes' cores | idle | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `a2d779ac` | 0.195 | 0.126 | 1,034 | 5,045 | 17.8 | 9.2 | the lab was not valid |
| `4b6a280f` | 0.701 | 0.630 | 280 | 474 | 16.9 | 7.6 | |

Neither had a violation. **The share of 0.93 is missed**, with cores idle. The first row says nothing of its commit: that run took 145 s and the other 39.
It came first, so we guess that it paid for [the first touch of the machine's memory](full-rate.md).

## `member`

| | in, MB/s | out, Mbit/s | saved, MB/s | cores | p99 of delivery, ms | of relaying | of saving |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it is | 690 | 9,977 | 12.5 | 2.93 | 21.8 | 4.1 | 13.4 |
| `--coalesced 1` | 691 | 9,972 | 12.5 | 3.64 | 23.8 | 4.9 | 15.9 |

Both took 2.3 GB, refused nothing and had no violation. Single datagrams carry the whole rate. **The aim of 10 ms for delivery is missed.**

## Not measured

- `thousand` on 24 cores was not run.
- Nine members at 6 MB/s each, one with [100,000 segments](index-files.md): our time limit ended the run after about 105 s, before its first figure.
