# What the gains of 0.5.0 came to together

## The problem

Most changes of this release were timed in the flow simulator, or in lab runs of sixteen seconds. The first full run of all together was **worse than 0.3.0, and missed the promise.**

All runs are `five-continents` with seed 2, on a quiet virtual machine with 32 cores, in turn. None had a violation.

| full length | share | p50; p99, ms | wire | core-seconds a GB |
| --- | --- | --- | --- | --- |
| 0.3.0 (02578b0a) | 0.923 · 0.925 · 0.923 | 439 · 432 · 443; 517 · 506 · 522 | 1.075 | 18.7 · 21.4 · 18.5 |
| 5d614737 | 0.892 · 0.894 · 0.894 | 434 · 444 · 430; 570 · 574 · 565 | 1.09 | 24.9 · 24.7 · 24.0 |

## Three causes

These runs were on another machine, and scored 15 s. The patches are in 1e22663f.

| | share | p50; p99, ms | wire | core-seconds a GB |
| --- | --- | --- | --- | --- |
| with rarer lists | 0.911 · 0.911 | 439 · 448; 553 · 550 | 1.07 | 21.9 · 22.0 |
| that, and no votes in bundles | 0.912 · 0.912 | 415 · 420; 514 · 521 | 1.075 | 21.8 · 21.5 |
| that first row, without sending ahead | 0.925 · 0.930 | 432 · 419; 529 · 515 | 1.07 | 21.7 · 21.5 |

1. **Lists of watermarks and floors.** Once the streams held 4 MiB each, every node signed a round in each second. A round costs members² entries, so among sixty that took about 2% of every link.
   It begins after 17 s, and the flow simulator does not trim, so no shorter run could show it. The threshold now grows with the members squared. The lab's retention is 10 s; with a day's, a round takes 45 minutes either way.
2. **[Sending ahead](stalling-hosts.md).** It doubles the goodput of hosts that stall, and the simulator showed no cost with punctual ones. Sixty real nodes on one machine are neither. We took it back, and have not traced the cost.
3. **[Bundles of votes](quick-votes.md)** cost about 25 ms at p50 and 35 at p99, and gain no share here. **They are still in.** They save control traffic on narrow links, so try bundling only where the votes' budget binds. That needs no change of the wire.

## After the first two were mended

At full length again, on a third machine:

| | share | p50; p99, ms | core-seconds a GB | all disks, GB |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.925 · 0.924 · 0.923 | 438 · 432 · 443; 516 · 502 · 524 | 19.0 · 18.3 · 18.4 | 25 to 27 |
| 8150deb5 | 0.926 · 0.929 · 0.929 | 434 · 423 · 418; 536 · 525 · 513 | 23.8 · 21.5 · 21.3 | 41 |

So the share and the median are a little better, the p99 is not, and **a node takes a sixth more CPU,** which we have not traced. In the first run one origin had a p99 of 923 ms.
With rounds of 7.5 s, trimming lags so far that the disks still held about all of the run's 50 s. So these runs include little or no erasing, where those of 0.3.0 do.

## What we should have done

Each of the three was judged by a run in which its cost could not show. A change to the main job needs one full run in the lab, against its parent, before it lands.
