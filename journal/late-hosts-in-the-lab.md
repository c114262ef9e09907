# Late hosts in the lab

## The problem

At `f84724b4`, `true-rates` had [a p99 of 561 to 676 ms](bytes-off-the-engine.md#the-figures), against 348 to 384 at `a2d779ac`, and its uplinks dropped thousands of datagrams.
That commit let few members be 20 ms late before they send less, and not 5. It had gained share in the simulator.

All runs here are in turn on fresh 32-core AMD EPYCs without IFMA, one machine for each section. None had a violation.

## The options

`tallyrun-lab run scenarios/true-rates.toml --warmup 8 --measure 12`, seeds 11 to 13. The variants were switches in one build of `c465bb61`, each by itself. The lab was valid in all.

| | share | worst origin | p99, ms | dropped at uplinks |
| --- | --- | --- | --- | --- |
| `c465bb61`: 20 ms, which falls to 10 | 0.85 · 0.76 · 0.81 | 0.81 · 0.73 · 0.78 | 604 · 561 · 460 | 2,452 · 2,726 · 0 |
| an uplink's queue is excused by its slack or its jitter, and not their sum | 0.77 · 0.82 · 0.80 | 0.73 · 0.78 · 0.77 | 388 · 571 · 458 | 0 · 44 · 566 |
| **the released rule: 20 ms, which falls to 5** | 0.76 · 0.72 · 0.76 | 0.72 · 0.68 · 0.72 | 351 · 351 · 378 | 0 · 0 · 0 |

We went back to the released rule (`9b1c45db`). **It costs 0.06 of the optimum**, and takes 180 ms off the p99. No variant reaches the share's target on this machine, and a shortage of CPU is meant to cost goodput and not delay.
Most of what is missing is at the member with 10 Gbit/s, which then uses 0.41 to 0.51 of its uplink.

**A wrong guess, and what is left.** We expected drops at every full uplink, from a queue that the allowances hide. They were only at the members with 2.5 and 5 Gbit/s.
The shards' send queues hold about 37 MB, which is 120 and 60 ms of those links, whose buffers hold 50. At 10 Gbit/s it is 30 ms, and the members with 1 Gbit/s have no such queue.
So a late shard probably sends in one burst what was paced. The queue should be bounded by the uplink's time; we have not tried that. `a2d779ac` has as long a queue, and drops at the same members below.

## Against the first release

The lab of `47646096` drove both, the older with `--program OLD --feature-level 0`. `--warmup` and `--measure` were 10 and 12 for `five-continents`, 8 and 12 for `true-rates`, and 8 and 54 for `region-lost`.
**The host withheld many cores** for most of two rounds, and the time ran out in the third. Rows in italics were not valid by the lab's own measure. So nothing here is a measured gain.

| scenario | seed | commit | cores withheld | share | worst origin | p99, ms | core-seconds a GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `five-continents` | 21 | `a2d779ac` | 9.3 | *0.887* | *0.848* | *568* | *19.0* |
| | | `47646096` | 10.7 | *0.746* | *0.722* | *916* | *21.0* |
| | | with `--committed` | 10.0 | *0.765* | *0.744* | *786* | *22.0* |
| | 22 | `a2d779ac` | 7.1 | *0.904* | *0.679* | *477* | *20.3* |
| | | `47646096` | 10.4 | *0.470* | *0.454* | *952* | *36.6* |
| | | with `--committed` | 7.7 | *0.658* | *0.636* | *939* | *28.7* |
| | 23 | `a2d779ac` | 0.0 | 0.936 | 0.916 | 342 | 18.6 |
| | | `47646096` | 0.0 | 0.914 | 0.903 | 369 | 24.3 |
| `true-rates` | 21 | `a2d779ac` | 8.9 | *0.520* | *0.476* | *480* | *5.9* |
| | | `47646096` | 8.0 | 0.513 | 0.487 | 328 | 6.6 |
| | 22 | `a2d779ac` | 4.5 | 0.741 | 0.686 | 411 | 5.7 |
| | | `47646096` | 10.0 | *0.373* | *0.327* | *1,904* | *9.8* |
| | 23 | `a2d779ac` | 0.0 | 0.778 | 0.713 | 744, with 5,200 drops | 6.3 |

| `region-lost`, seed | commit | cores withheld | bystanders' share | their p99, ms | caught up after, s |
| --- | --- | --- | --- | --- | --- |
| 21 | `a2d779ac` | 7.0 | *0.586* | *552* | *15.0* |
| | `47646096` | 8.5 | *0.788* | *755* | *24.1*, when the load had just ended |
| 22 | `a2d779ac` | 8.0 | *0.541* | *1,159* | *21.2* |
| | `47646096` | 0.0 | 0.962 | 528 | 22.3 |

Two things look worse, and we have not sought their causes.

- **A node of `five-continents` takes 31% more CPU for each GB** in the one steady pair, where the aim was half. Votes alone had [cost up to 11%](carrying-votes.md#in-the-lab).
- **On an unsteady host the newer nodes carried much less, and later,** in all four runs of `five-continents`. The host mostly withheld more from them, but one run with 7.7 had 0.66, against 0.89 with 9.3.

## Two causes found later

Both are from the flow simulator at f75f6daf, with one seed and a temporary switch for each rule. That they caused the lab's misses is an inference. Each rule works as it was designed, so neither was changed.

**Little is carried while cores are idle.** Sixty members that are all late tolerate only 5 ms before they relay less. One burst of lateness cuts that limit to what has just passed.
It climbs the more slowly the nearer the lateness is to those 5 ms, and it is taken back only if it is deep while the host is late. So a host that others keep just under the threshold recovers slowest.

| `five-continents`, 8 + 8 s: share, at a mean wait for a core of | 0 | 5 ms | 10 ms |
| --- | --- | --- | --- |
| as it is | 0.93 | **0.51** | 0.80 |
| without the limit on relaying | | 0.89 | 0.74 |
| the intake follows only the backlog | | | 0.80 |

In a longer run the share stayed near 0.43 for eight seconds, and was back at 0.88 after eight more. With 7 ms it did much the same. With 3 ms it did not dip, nor did 141f985d with 5 ms.
One seed cannot tell whether that is chance or a change since then.

**A minute's absence takes minutes to make up.** A late holder sends only a short burst in each turn, so the returning member fetches slowly, and slows the origins to below what it gets.
Five members with 100 Mbit/s offered 1 MB/s each, and one was away for a minute.

| | caught up after | bystanders' share |
| --- | --- | --- |
| punctual hosts | 32 s | 0.99 |
| waits of 15 ms | 106 s; at 141f985d, 91 s | 0.64; 0.67 |
| and a host sends ahead for all of its lateness | 69 s | 0.98 |

The last row was [tried before, and harmed large networks](bug-h4-other-programs.md).
