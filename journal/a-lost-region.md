# A lost region, and the last tenth of load

## The problem

In `region-lost`, eighteen of sixty members lose power for 20 s. The survivors kept their whole rate meanwhile, and fell to half of it when the eighteen came *back*.
The simulator's trace showed the uplinks only 70% used then, and a plan of 7.8 MB/s for a load of 9.5.

**The roofline.** The uplinks carry 755 MB/s of stream bytes, and the live streams need 563. The eighteen lack 2,100 MB together. So they could catch up in 11 s and slow nobody.

## Three causes

A member that is far behind is *muted*: the relays leave it out, and it fetches everything.

1. **A muted member did not relay,** to spare its downlink. Among sixty, first hops take 2% of that, and the rule idled 35% of all uplink. It now relays unless they would take a quarter of its intake.
2. **The plan charged for it twice:** as the repairs that the holders measured, and as a copy that nobody sent. A relay's capacity was thus a third too low.
3. **Each refusal by a busy holder cost it 100 ms of requests.** A holder refuses all that is on its way, so it was then shunned for up to 900 ms. Over half of all requests were repeats.
   A refusal now costs the time of its bytes, and brings the holder's backlog up to 100 ms.

Simulated, seed 1, with a shorter warm-up. Each cell is the bystanders' share, their p99 in ms, and the seconds to catch up.

| | 32 members, nine lost | `region-lost` | `away-at-peak` |
| --- | --- | --- | --- |
| before | 0.81; 469; 17.6 | 0.51; 445; 13.1, at full length | |
| 1 alone | 0.91; 415; 17.8 | | |
| 2 alone | 0.90; 544; 21.5 | | |
| 1 and 2 | 0.93; 429; 19.1 | 0.97; 418; 24.5, and 28.6 on an earlier commit | 0.898; 304; 25.5 |
| **all three** | 0.89; 456; 12.3 | **0.98; 428; 20.7** | 0.898; 304; 25.4 |

In `away-at-peak` with 32 members, 1 and 2 raise the share from 0.860 to 0.878. No more than 0.907 is possible among sixty: a healthy network carries 0.921, and the one member takes 1.9 copies.

In the lab, on a fresh 32-core machine, `562c14e9` had **0.943, 441 ms and 18.0 s**. That is one run, with seed 1, `--warmup 10 --measure 60`.

The third also ended [falling behind through a single peer](bug-starved-repair.md): on hosts that wait 40 ms for a core, the p99 is now 1.7, 2.0 and 4.4 s in three seeds.

## Networks that we did not tune on

We drew twelve with 4 to 24 members, at half to twice their capacity, in which up to a third are dead for 15 s. The mean share rose only from 0.74 to 0.76, and catching up fell from 17.5 to 16.5 s.
The three saturated ones that lost many gained most: 0.33, 0.40 and 0.39 became 0.56, 0.53 and 0.44. **Four got worse,** the worst from 0.85 to 0.78, since their members now catch up sooner at the others' cost.

## What we tried and did not keep

| | result |
| --- | --- |
| Members that catch up together fetch from each other, by their gossiped holdings | In place of 3, `region-lost` took 19.3 s. On top of a smaller penalty it gained 0.8 s, which is too little for one more table |
| Beyond what 4/3 of its absence needs, a member asks only for its part of the uplinks' planned room | On eleven of the drawn networks, the share rose from 0.79 to 0.85, and catching up from 16 to 22 s. No more of them kept both bounds |
| Repairs beyond their 40% are not taken out of the plan | 0.80 on those, but a long absence took 48 s to make up for, and not 31 |
| Ask each holder for 8% of its uplink, and not 20% | No change in `region-lost` |
| Remove `restrain_hampered`, or `live_expected` | No change on the drawn networks. Without the first, three full members with faults had a p99 of 7.0 s and not 5.4 (medians of six seeds). Both stay |

## When everybody is behind

Eight origins that crashed together amid batches of 16 MB then carried 0.36 of their optimum. Each lacked seven tails, so each muted the relays. No tail could then go through them again, and all were fetched at once, until the memory was full of pieces.
What an origin holds that is behind itself now mutes nobody. Seeds 1 to 3 carry 0.60, 0.56 and 0.62. Before, they carried 0.36, 0.69 and 0.62, and the last did not drain.

## The last tenth of load

`five-continents` has a p99 of 304 ms when saturated, and had about 430 at 90% of its optimum and 551 at 85%.

The network carries at most 0.92 of its optimum, so 90% of that is 98% of what it can do, and random arrivals must queue somewhere. At saturation every origin is held to its fair rate, and they queue before the gate.
Just below it most origins want less than their allowance, so their bursts pass and queue at the relays. The prices made that worse: the relays of Asia and Oceania queued for up to 200 ms, while uplinks of 20 Mbit/s were 60% used.

Simulated, seed 1, 15 s scored. Each cell is the tentative and the committed p99, in ms.

| `--load` | 0.125 | 0.135 | 0.144 |
| --- | --- | --- | --- |
| with prices and grants | | 551; 690 | 434; 590 |
| **relays chosen by their queues**, an early version | 324; 465 | 349; 481 | 429; 564 |
| and no origin above 1.25 times its planned rate and a quarter of the network's room | | | 411; 532 |
| and none above its planned rate and a tenth of that room | | | 369; 493 |

The version that we kept has 203; 337 at 0.016, 240; 376 at 0.08, 418; 539 at 0.144, 410; 532 at 0.15 and 394; 518 at 0.16. So the committed p99 stays under 600 ms, though not under 450.

**The 330 ms at 0.144 are missed.** The links would allow what saturation shows, but only by making batches wait before they are saved: the last row refuses 106 batches and not 36. We did not keep it.

## Few members that are all short of CPU

`f84724b4` let few members tolerate 20 ms of lateness before they send less, however late all of them are. `eight --cores 0.5` then had a p99 of 605 to 691 ms in five seeds, at a share of 0.67.
The rule before it gave 374 to 472 ms at 0.58. The threshold now halves once most members are over 20 ms late, which gives 441 to 507 ms at 0.64.

With that, a late member no longer made up for 30 s of a flood within a minute. It left the origins 70% of what it could fetch, which takes 70 s. It now leaves them 57%, which is the same 4/3 of its absence as elsewhere.
With both changes, and relays chosen by their queues, `region-lost` has 0.92, 492 ms and 22.1 s, simulated.
