# Remembering a link's limit

## The problem

A policer on one downlink brought spikes every few seconds. A cold start on a busy host held receipts for 22 s. And `drift` needed 20.6 s in the lab, but three in the simulator.
Figures are **simulated**, one run each and for committed reading, unless marked. They read *share; p99 in ms*.

| symptom | how we saw it | cause |
| --- | --- | --- |
| spikes | `--policed` makes each link a token bucket. `eight` at three times the rates: 0.76; 1,122 | Loss without a queue counted from 15% on, and on three paths only. Less was learned as the paths' nature. |
| a start that sticks | four undeclared nodes, 15 MB/s, `--crowded 15`: 0.12 | A late host sends about half of its pace. The estimate was 1.6 times the use, so it never left 26 Mbit/s. |
| slow recovery | a lab run on a busy host: restored uplinks grew by only a tenth a second | The same. Climbing needed 80% of use, and 95% for 20 s after a queue, which probably explains the 20.6 s. |

## What we built

- **One law for the climb,** CUBIC's shape without its clock: growth is `(doubt + distance from the limit) / time`. The doubt is half of what parts the last two readings. It replaces the count of time climbed, and the special start after a flood.
- **One test for loss** (`measure/loss_watch`), a cumulative sum over all paths, in place of `judge_policer`. Heartbeats already echoed those counts. A limit that two lossy readings confirm is tried eight times as slowly.
- **Use counts against what a late host can send** (`Links::pace_kept`). And an overflow behind a long queue no longer marks a buffer as shallow.

The table of mechanisms is no shorter for it, and the code is longer. We did not get to a rival for the part that reads queues.

## What each step gains

*Eight* and *narrow* are `eight` and `one-narrow-of-eight`, with three times the links and load, `--policed`, for 60 s. Each row adds to the one above.

| step | eight | narrow |
| --- | --- | --- |
| before | 0.760; 1,122 | 0.767; 5,062 |
| the law, and light loss on the probe peers' paths | 0.939; 664 | 0.924; 1,014 |
| loss on all paths | 0.938; 678 | 0.948; 1,159 |
| loss at the limit is not learned as ambient, nor a bucket's burst as capacity | 0.942; 561 | 0.927; 793 |
| paths that stand out are capped, not ignored | 0.942; 561 | 0.965; 872 |
| the ambient loss may fall at the limit | 0.941; 566 | 0.967; 630 |
| **care only once two readings agree** | 0.944; 608 | 0.970; 621 |

Starting again at 99% in place of 95% took *narrow* from 592 to 850 ms. Undeclared, *narrow* went from 0.766; 2,549 to 0.967; 908, and its worst window is still 2.3 s.

| case | before | after | mostly from |
| --- | --- | --- | --- |
| the four crowded nodes | 0.12, and no ramp | 0.97, in 2.1 s | `pace_kept`; the law alone gave 0.12 |
| sixteen sites, three uplinks restored: `recovery_s` | 4.9 | 2.9 | not separated: the law, and no stricter use on an uplink that queues |
| the same with `--crowded 3`; with `--policed` | never; never | 11.1; 10.4 | probably `pace_kept`, though an earlier version had 5.4; the loss test, whose care costs those seconds |
| `eight` undeclared at ten times the rates: `ramp_s` | 6.7 | 4.2, but p99 645 → 957 | a gain of 2 in place of 1.6, alone |

Shipped scenarios, scored for 8 to 10 s (`jittery` for 40):

| scenario | before | after |
| --- | --- | --- |
| `five-continents` | 0.921; 477 | 0.922; 498 |
| `misinformed` | 0.911; 490; ramp 18.9 s | 0.908; 495; ramp 10.8 s |
| `shallow-buffers` | 0.915; 475 | 0.915; 484 |
| `lossy` | 0.914; 495 | 0.916; 498 |
| `narrow-downlink` | 0.910; 396 | 0.911; 412 |
| `jittery` | 0.999; 487 | 0.999; 504 |

**What it costs.** Every p99 there is 3 to 21 ms longer, and `saved_size_ratio` is up to 0.055 lower. The later build also has 8e638dcc, which we did not separate from this.
And *narrow* with real 10 ms buffers trades share for time: 0.950; 554 became 0.917; 514, and its worst origin fell from 0.88 to 0.83.

## In the lab

One valid run each on a fresh 32-core machine, with no violation. The candidate still had the larger blocks and the first three wrong guesses below.

| | target | before | after |
| --- | --- | --- | --- |
| `policers`, 12 s and 20 s | 0.87; 650 | 0.862; 944 | 0.853; 930: **missed** |
| `cold-start` | the promise; `ramp_s` 8 | 0.861; 549; 3.7 s | 0.876; 566; 2.4 s: **the share is missed** |
| `drift`, warm-up 8 s | `recovery_s` 4 | not run | 4.1: **missed** |

- **`policers` has no policer,** only 10 ms buffers, and the estimate is not its limit. Simulated it has 0.891; 663, and with 50 ms buffers 0.884; 649: the tail is the repair of the core's losses. We did not find why the lab is 270 ms later.
- **`cold-start` settles at 0.91,** so 0.90 leaves half a second of its 45, and one delivery takes 0.4. It loses about two. Only padding before the load could do much better.
- **`drift`'s** halved downlink overflowed a second time, two seconds after the first. A downlink is no longer tried briskly after a collapse; that has not run in the lab. Restored uplinks take nearly four seconds too.

Four real nodes with default settings, on four cores beside eight spinning programs, saved their first 100 MB in 8.3, 8.2 and 7.5 s before, and 7.5, 7.6 and 7.0 s after, in turn.
So the start that sticks did not show there, and its cure is shown only in the simulator.

## What failed

| we guessed | what happened |
| --- | --- |
| Loss on five paths is the downlink's. | In `misinformed` a third of the senders overflow their own uplinks at the start. After 14 s the share was 0.64, against 0.76 before. With a majority of paths, 0.88. |
| One lossy reading is a limit. | Those false readings were then remembered: 0.53. |
| A reading after a collapse should be checked soon. | Not a downlink's, which is still fetching what it lost. |
| 1.5 times the ambient loss is ours. | Runs of random loss cost `eight` 0.03 of its share. It is twice. |
| Try every link of a lossy network four times as slowly. | In `policers` the uplinks dropped 0.02% in place of 0.19%, and the p99 stayed. Dropped. |
| Blocks thirty to forty times their header and votes (12ede8e8). | At forty, random networks 1023 and 1037 went from 0.879; 470 and 0.851; 506 to 0.898; 485 and 0.885; 548. Neither keeps the promise, and a test of repairs on narrow links failed. Dropped. |

## Larger and random networks

| | target | simulated, with the lab's candidate |
| --- | --- | --- |
| `two-hundred-full --scale 5`, scored for 40 s | the promise | 0.933; worst origin 0.62; 603 ms, tentative 477: **missed**. In 40 s a quiet origin's share is noise; 160 s were not run |
| `thousand-busy` | none refused; 600 ms | none refused; 731 ms, tentative 532: **missed** by the wait for votes |

Of `random --wide --scale 4 --seeds 1001..1040` we ran 23 of the smaller ones, with up to 80 members. Seventeen lose at most 1%, and **eight of those keep the promise**, where nine in ten should.
All eight are lightly loaded. This change won none: the causes lie elsewhere, and are open.

| cause | networks |
| --- | --- |
| The wait for votes takes a p99 over two round trips that is under it for tentative reading. It is mostly distance. | 1006, 1017, 1025, 1037, 1040 |
| Votes, heartbeats and probes take 5 to 7% of uplinks of about 40 Mbit/s, and headers 6 to 7%. | 1008, 1023, 1037 |
| Members that catch up slow the origins by more than the 15% that is allowed. | 1006 |
| A narrowed path stays overloaded for seconds. | 1011 |
| Bursts overflow two full downlinks. | 1020 |
