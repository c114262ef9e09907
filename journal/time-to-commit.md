# The time to a commit, on networks that nobody tuned for

All figures are simulated, from one run unless marked. A number such as 1023 is a network of `tallyrun-sim random --wide --scale 4`. Its p99 is given in its largest round trips (RTT), of which two are promised.
To try options, we cut most of those networks to about ten seconds, declared their links and left their events out. *A third* is a shipped scenario with a third of its members and of each uplink.

## The problem

Once reading waited for votes, only eight of seventeen random networks kept the promise, and no saturated one. We blamed the votes.

## The roofline

The simulator now prints two bounds on the p99. `instant_votes_p99_ms` lets each vote leave the moment that its voter has stored the block. `distance_p99_ms` also sends the block straight to everybody, in no time but the distance.

| | distance | tentative | instant votes | committed |
| --- | --- | --- | --- | --- |
| 1046, lightly loaded | 0.80 | 0.69 | 0.99 | 1.26 |
| 1058, saturated | 1.00 | 1.37 | 1.79 | 1.95 |
| 1037, saturated and lossy | 1.00 | 1.97 | 2.24 | 2.42 |
| `five-continents`, ms | 280 | 339 | 431 | 481 |
| `big-batches`, ms | 280 | 496 | 590 | 646 |

**The votes' timers and the sync together cost a tenth of the p99 under load.** The rest is mostly distance, and queues of data.
Where no continent has two thirds of the voters, a commit crosses the ocean twice. If one continent must also relay for the other, it crosses three times, and leaves half an RTT for all else.

Votes cost bytes more than time. In 1037 (56 members, 45 Mbit/s each) they took 4.8% of the uplinks, a quarter of it for datagrams of their own. Announcements took 0.7%, and heartbeats, receipts, probes and lazy push about 0.4% each.

## What each change gains

| change | network | share | p99 |
| --- | --- | --- | --- |
| a relay's usual queue counts eight times, not three (we took six) | 1006; 1058; a third of `five-continents` | 0.914 → 0.947; 0.914 → 0.920; 0.923 → 0.929 | 1.67 → 1.70; 1.87 → 1.91; 450 → 454 ms |
| a block is not put off for the near queues (we took a gain of 1.25, for 2) | 1006; 1058 | 0.893 → 0.914; 0.907 → 0.914 | 1.70 → 1.67; 1.96 → 1.87 |
| in a full network, a slow stream's block spans an RTT | 1023; 1037 | 0.882 → 0.895; 0.840 → 0.864 | 1.50 → 1.57; 2.24 → 2.28 |
| bytes from afar, and second tries, are asked of two holders | `policers`; 1037 | 0.895 → 0.889; 0.872 → 0.876 | 688 → 625 ms; 2.38 → 2.21 |

The first was a matter of maps. In the shipped one every continent has about as much traffic as uplinks. Where one has not, its relays idled until the others' queues were long enough to pay for the detour.

A full network's blocks have 6 kB and 250 bytes for each voter, up to 16 kB. [An earlier try](remembering-a-limit.md#what-failed) broke a test on 3 Mbit/s links. There, large blocks made relays hand back 2.5% of all chunks, and the p99 rose from 523 to 649 ms.
So they now grow only to what all relays together send in RTT/100.

Asking two holders for everything gave 0.886 and 644 ms, and for second tries alone 0.888 and 672. A second holder that is much farther than the first only costs bytes, and is not asked.

A large scenario's voters are now its sixteen largest uplinks. A tie had given most seats of `two-hundred-full` to members with 40 Mbit/s. We did not measure that by itself.

## What failed

These were switches of a few lines in a throwaway build.

| we guessed | what happened |
| --- | --- |
| Give the queues only the time that the votes leave. | A target of 0.06 RTT for 0.15 took 1058 from 1.98 to 1.88, and its share from 0.910 to 0.892. In 1023 it was 0.07 RTT for 1.5 points. The networks that lack time lack share too. |
| Let the votes' interval shrink with the RTT. | 0.04 RTT in 1058, for 0.3 points. |
| Near voters should not wait longer than far ones. | 13 ms in `big-batches`, which is noise there, for 0.3 to 0.5% of the uplinks. |
| A price that integrates a queue's excess makes all queues equal. | None of four settings beat the plain weight. 1006 had 0.83 to 0.95. |
| Leave detours unpriced. | 1006 had 0.958, but a third of `five-continents` went from 450 to 481 ms. |
| A receiver that lags drops votes that it needs. | Keeping ten of each voter, for three, changed nothing beyond noise. |
| As the queues near their target, hold each origin to its planned rate. | At 90% load the tentative p99 fell from 397 to 340 ms, and to 326 with three times the refusals. But on a third, `submit_p99_ms` rose from 606 to 747 to gain 8 ms. Clients would wait longer in all, so we left it out. |
| A late host's estimate should not climb beyond a sure reading, or soon after a burst has queued. | In `eight --cores 0.5` the estimates run up to three times the links. Either rule shortened the usual tail, but a heavy origin then lost its share. |

## What went

| rule | what its removal costs | and gains |
| --- | --- | --- |
| a quiet stream may save two blocks at once | `submit_p99_ms` rises by up to 58 ms on five light networks | nothing |
| an uplink keeps room for a surge of its own stream | `one-narrow-of-eight`: 449 → 491 ms, the mean of three seeds. No clear change on four others | nothing |
| a long block keeps off small relays | `big-batches`: 597 → 631 ms | a point of share there, 15 ms in a fifth of `two-hundred-full`, and 0.04 RTT in 1058 |

We also switched off, and kept, the penalty after a collapse (668 → 788 ms when an uplink falls), the small relay's handing back (765 → 913 ms), slow start (`submit_p99_ms` 433 → 823 in bursts) and `restrain_hampered`.

**Two tests pass by their seed.** `Promises.CostGoodputAndNotDelayWhenTheHostsAreShortOfCpu` and `HostsThatWaitForACore.ShareByWeight` repeat exactly, but their bounds hold on only half to two thirds of other seeds. So any change of timing may break them.

## The result

At `91c250fe`, whole scenarios with seed 1. None had a violation.

| scenario | target | share; worst origin; p99 (tentative), ms | |
| --- | --- | --- | --- |
| `five-continents` | the promise | 0.927; 0.922; 481 (339) | met |
| the same at 90% load | 600 (330) | none refused; 560 (409) | the tentative figure is **missed** |
| `bad-evening` | 550; worst window and origin 750 | none refused; 395; 738 and 698 | met |
| `big-batches` | the promise | 0.915; 0.905; 646 (496) | **missed** |
| `policers` | 0.87; 650 | 0.889; 0.832; 674 (625) | the p99 is **missed**, though the short run above had 625 |

- **`big-batches`.** The slowest blocks met a relay's queue of 200 to 340 ms, against a target of 60. Each block is 10 ms of the whole network's work, and an origin learns of the others' only a quarter of a second later. The distance allows 280 ms, but only if origins took turns.
- **90% load.** Random arrivals must wait somewhere. The links allow 330 ms if they wait before they are saved, which we tried and left out.
- **`policers`.** 28 of thirty slow blocks waited for a repair. The same links without loss are `five-continents`, and being full they have no room for parity.

We did not run `cold-start`, `drift`, `rough-core`, `two-hundred-full`, `thousand-busy` or the scenarios with faults on this code.

### New random networks

Of seeds 2001 to 2070, sixty lose at most 1%. We ran the 33 that cost least to simulate, chosen beforehand. They have up to 95 members.
**22 keep the promise, where nine in ten should: 15 of 17 lightly loaded ones, and 7 of 16 saturated.**

`659fd0a6`, which also lacks parity and the ages at relays, ran on twelve of them. It kept the promise on five, and this code on those and one more. The p99 is shorter on eight, by up to 0.9 RTT, and longer on four, by up to 0.2.
No share moved by more than 0.025. So the gain on new networks is much smaller than on those that we tuned with.

| networks | what they have | miss | what the links allow |
| --- | --- | --- | --- |
| 2013, 2016, 2053, 2067 | an outage in a full network | the first has a p99 of 2.01; the others' bystanders have a share of 0.52 to 0.61 | The bystanders' optimum leaves out the copies for those who came back. In 2016 they are six of 63, which allows about 0.83 with no catching up at all. Catching up more slowly would come nearer to that |
| 2002, 2028, 2034 | narrowed paths | 0.881; p99 4.5; 2.4 | A path is judged overloaded after a second, and the p99 spares a fifth of that |
| 2035, 2070 | bursts, at a downlink that is the limit | p99 4.5; 2.2 | In 1020, which is alike, bursts that coincide overflow the downlink. We did not trace these |
| 2021, 2058 | nearly seventy voters, all full | 0.852; 0.890 and p99 2.26 | Control takes 4% of the uplinks and headers 4 to 5%, so the bound is about 0.90. Fewer voters would raise it |
