# When a region falls, and when it returns

## The problem

In `region-lost`, the bystanders' p99 was 678 ms, against a target of 550. With 42 of 60 voters left, a commit needs nearly all of them, so the quiet part of the outage already has a worst batch of 430 ms.
The slow batches lie in two seconds after the fall, and in five after the return. We listed each with the times at which its receivers had stored it and had seen it commit.

Figures are **simulated** unless they are the lab's. *Thirty* is `region-lost` with half the members and links, nine of them away for 8 s, and 18 s scored. *Eighteen* is the network of `ALostRegion.…`, which we drew afterwards.

## Three causes

| when | where the time went | the rule now |
| --- | --- | --- |
| the fall | A dead relay looks idle. It drew new chunks, and those that another dead one had lost, until it counted as absent after 1.3 s. | A relay that is silent for 1.25 heartbeats counts as a round trip farther. |
| the first second of the return | Blocks were stored within 300 ms, but committed after up to 800. A returning origin's first blocks reach the members at very different times. Each held up the votes that were bundled with its own, until single ones had been asked for. | A voter bundles nothing for some seconds after it has met a member. |
| the next four | Repairs took 40% of the near uplinks at once, ahead of the relays' queues. | While several muted members wait and that queue is above its target, they get a sixteenth. The part grows back within 20 round trips. |

Thirty, seed 1. Each step adds to the one before, and 15 ms of p99 are noise.

| | p99, ms | worst batch of the return's first two seconds | of the next four |
| --- | --- | --- | --- |
| before | 706 | 813 | 924 |
| repairs yield | 639 | 783 | 692 |
| no bundles, and dead relays avoided | 568 | 538 | 620 |
| those two, but repairs do not yield | 655 | | |

The fall alone, with 2.6 s scored, for seeds 1 to 3:

| | p99 | worst batch |
| --- | --- | --- |
| before | 705 · 808 · 641 | 947 · 935 · 680 |
| after one relay has stalled, all that have not been heard since are avoided | 651 · 647 · 639 | 751 · 670 · 680 |
| **a missed heartbeat** | 640 · 636 · 640 | 658 · 669 · 680 |
| both | 628 · 630 · 639 | 662 · 670 · 680 |

All together, as the bystanders' share and p99:

| | before | now |
| --- | --- | --- |
| `region-lost`, 36 s scored | 0.971; 678 | 0.998; 518 |
| eighteen, seeds 1 to 3 | 0.96 · 0.92 · 0.97; 701 · 686 · 744 | 0.99 · 0.96 · 1.00; 565 · 550 · 600 |
| `two-hundred-full`, a tenth without power for 5 s; 22 s of warm-up and 20 scored | 0.794; 863 | 0.803; 740 |
| eight at 84%, one away for 20 s; means of ten seeds | 0.987; 442 | 0.987; 452 |
| eight at 84%, restarting in turn; means of five seeds | 0.62; 1,073 | 0.62; 1,001 |

**Real nodes gain much less.** These runs were in turn, on a virtual AMD EPYC with 32 cores, with 8 s of warm-up. All were valid, and none had a violation.

| | before | now |
| --- | --- | --- |
| `region-lost`, away for 10 s of 28 scored, seeds 1 and 2: p99; worst batch | 760 · 729; 1,272 · 1,441 | 698 · 703; 1,021 · 1,445 |
| its share | 0.987 · 0.984 | 0.991 · 0.988 |
| `five-continents`, seed 2, 15 s scored: share; p99 | 0.925 · 0.929; 505 · 448 | 0.929 · 0.928; 463 · 483 |
| cores stolen from those runs | 2.3 · 0.1 | 0.2 · 0.9 |

The rest is not traced. The simulator has no starts, so we suspect the crash vectors: after a return, every voter must tell every member of eighteen new starts.

## Why yielding had been taken back

[Its first version](catching-up.md#the-first-seconds-of-a-return) made `ACrowdedMachine.LetsAMemberThatIsFarBehindCatchUpWithAFlood` fail. We had blamed a queue that never falls. There were two other reasons.

- **A muted member's repairs include the live streams.** Among eight those alone are a seventh of the uplinks, which is more than the sixteenth that it was left.
- **The test had no slack, and showed a real weakness.** Its member was still 2 to 6 s behind after 85 s, with or without yielding, and a change that does not touch its repairs made it fail too.
  Its host waited 20 ms for a core, but its requests could make up for only 7. So it fetched a third of what its link allowed, and the origins slowed down to that.
  They now make up for a third of the host's worst wait. In four seeds it is level after 65 to 75 s and not after about 90, and the network carries 2.3 to 2.5 MB/s and not 2.1.

Another test that failed by chance showed an older fault. In five seeds of ten, a downlink that had fallen to 0.4 Mbit/s went back to its old estimate after some seconds, and all origins dipped for three more.
One reading without a queue had made [the spell of loss](bug-b120-loss-outlasts-itself.md) count as false. It now stands if most readings had one, and no seed of the ten goes back.

## What failed

| | |
| --- | --- |
| A part that grows with time alone, within ten round trips | 685 to 713 ms among thirty |
| Holding back a single laggard too | Its answers come in bursts, its downlink overflows, and the origins follow its estimate down: shares of 0.93 and 0.94 in two seeds of four, among eight. |
| A least part of a fifth, to spare that one | 649 ms among thirty |
| Members that are behind yield before they are muted; those who return wait twice as long before they relay | no change |

## What stands in the way

- **The fall.** A chunk that a far origin has just sent to a dead relay is late by their round trip and 80 ms. That is the 640 ms above. Only copies would avoid it.
- **A tenth of two hundred.** A healthy network carries 0.91, and the laggards take a sixteenth, so 0.854 is the most. And for four seconds 9 to 13% of the uplinks are idle, since those who return take turns to become hubs. The same among thirty, who are all hubs, has 0.844.
- **Restarts every five seconds among eight** are bounded by [the laggards' downlinks](catching-up.md#restarts-every-five-seconds), to 0.86 of all streams.
