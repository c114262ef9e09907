# A late thread must not idle its link

## The problem

With every node stopped for 20 ms in each 100, `true-rates` carried 0.32 to 0.48 of its optimum, with 24 cores idle. Undisturbed it had 0.85 on some machines. [Earlier tries](late-threads.md) had mended the first, but cost 30 to 100 ms, and broke a test that nobody had traced.
The targets were 0.85 and a p99 of 600 ms with stalls, and 0.92 and 450 ms without.

Real figures are single lab runs, with 8 s of warm-up and 8 scored, on virtual machines with 32 cores. The *slow* one is a Zen 3, and the *fast* one a Zen 5. Runs were valid, with under one core stolen, unless it says otherwise. None had a violation.

## Where the time went

On the slow machine, with seed 1. Each column follows a block to the member that read it last, in ms after the save: first the typical block, and then the slowest 2%. Saving took 1.7 to 2 s throughout, since twice the optimum is offered and batches wait for their deadline.
*Before* is a trial build with the old rules. *After* also has the work on [a late member](a-late-member.md), and was a trial build that sent slightly further ahead than the final one where nothing stalls.

| | undisturbed: before | after | with stalls: before | after |
| --- | --- | --- | --- | --- |
| first hop | 48 · 83 | 53 · 82 | 47 · 59 | 74 · 48 |
| the relay's queue, and the way from it | 159 · 191 | 146 · 173 | 211 · 314 | 180 · 78 |
| repair | 0 · 0 | 0 · 0 | 0 · 0 | 1 · **298** |
| socket, and checking | 13 · 16 | 16 · 30 | 11 · 12 | 19 · 48 |
| sync | 3 · 5 | 4 · 7 | 4 · 6 | 3 · 11 |
| votes | 157 · 165 | 153 · 153 | 124 · 115 | 169 · 98 |
| reading | 11 · 17 | 15 · 22 | 7 · 9 | 15 · 21 |
| a typical block was at half; 90%; all members | 229; 262; 282 | 218; 252; 272 | 265; 294; 319 | 258; 296; 314 |
| and read there | 356; 381; 390 | 349; 376; 386 | 376; 396; 404 | 417; 448; 461 |
| **p50; p99.** The limit, which is distance alone, is 205; 340 | 390; 474 | 386; 464 | 404; 517 | 461; 574 |
| the last reader of the slowest blocks was mostly | in Oceania | in Oceania or South America | in Oceania | the 10 Gbit/s member, or in South America |
| **share** | 0.850 | 0.903 | **0.323** | **0.848** |
| idle cores; the lab's own | 4.9; 8.3 | 6.2; 7.9 | 23.9; 2.2 | 8.3; 7.0 |

Each uplink's loss: first that of 10 Gbit/s, which is 36% of all, and then the mean of those of 1 Gbit/s.

| | undisturbed: before | after | with stalls: before | after |
| --- | --- | --- | --- | --- |
| used | 0.72 · 0.99 | 0.88 · 0.99 | 0.28 · 0.37 | 0.76 · 0.97 |
| **the host's own limit held the pacer to** | 0.76 · 0.99 | 0.97 · 1.00 | **0.30 · 0.42** | 0.82 · 0.99 |
| the pacer then lost, to late turns | 0.06 · 0.01 | 0.09 · 0 | 0.09 · 0.07 | 0.07 · 0.01 |
| the engine waited for its threads | 0.29 · 0.06 | 0.49 · 0.04 | 0 · 0 | 0.42 · 0.08 |

So the stalls themselves cost under a tenth. **The rest the nodes gave away,** since they took each stall for a shortage of CPU.

## What tells a stall from a shortage

| in ms, as the mean of some members | the worst wait | the wait that recurs in every 100 ms | a datagram's mean | **the median turn's** |
| --- | --- | --- | --- | --- |
| `five-continents`, with nine cores idle | 13 | 2.5 | 0.6 | 0.3 |
| `true-rates`, with three to five idle | 31 to 52 | 9 to 15 | 2.5 to 6 | 1.7 to 5 |
| with stalls, on the fast machine | 23 to 36 | 20 to 24 | 2.9 to 4.3 | 0.4 to 0.6 |
| with stalls, on the slow one | 28 to 45 | 20 to 25 | 3.7 to 6 | 1.1 to 2.2 |

The worst and the mean cannot tell. But a shortage makes nearly every turn late, and a stall one in dozens. So there is one rule: **a shortage explains at most five times the median turn's wait.**

- The limit on a host's output heeds only that much, or a backlog.
- A longer wait that recurs is a stall. If it is over 10 ms, the pacer sends as far ahead, up to 20 ms or a fourteenth of the round trip. A buffer that overflows at that counts as shallow, and gets none.

That is one new number, and none fewer. The first form had about a dozen.

## What each change gains

Share; p99 in ms, with stalls of 20 ms. The simulated networks have eight members of 40 Mbit/s, and each figure is the mean of four seeds. These were trial builds, and all but the real 0.323 have the work on a late member.

| | simulated: a round trip of 60 ms | of 300 ms | of 300 ms, with buffers of 30 | `true-rates`, slow machine |
| --- | --- | --- | --- | --- |
| neither | 0.543; 187 | 0.920; 540 | 0.794; 564 | 0.323; 517 |
| only sending ahead | 0.728; 198 | 0.926; 537 | 0.780; 570 | |
| only the limit's rule | 0.832; 185 | 0.923; 504 | 0.873; 527 | 0.854; 508 |
| both | 0.919; 209 | 0.930; 513 | 0.845; 512 | 0.848; 574 and 0.834; 776 |

On the fast machine a first build with both had 0.946 and 484 ms, where the old rules had 0.368 and 0.475. **On the slow one, sending ahead gains nothing,** since its cores are then the limit, and it costs 40 to 70 ms at the median. A node cannot know that, so it stays.

Without stalls, simulated `true-rates` at 1/50 with `--crowded 6` went from 0.683 to 0.773, at the same p99. `five-continents` had 0.930 and 434 ms before, and 0.931 and 428, and 0.932 and 429 with trial builds. Its stalls are under 10 ms and it has no limit, so the final rules leave it alone.
On 19 cores it had 0.938 and 602 ms with the old limit, and 0.923 and 620 with the new; neither limit came into force.

**The worse runs** were those of a trial build on a slow machine from which cores were stolen. With stalls: 0.607 and 846 ms, 0.699 and 723, and 0.802 and 592, with 3.5, 3.4 and 0.3 cores stolen. Undisturbed: 0.809 and 603 with 1.7.
With eight stolen, the lab was invalid, and had 0.534 against 0.643 without these rules. The final build's runs in turn with 0.6.0 have [their own page](figures-of-late-hosts.md).

## Why sending ahead had cost delay

It waits in the link's buffer on three hops: the origin's, the relay's and the voter's. Above, 10 ms more slack made the first hop 27 ms longer and the votes 45, with the longer queues of links that are now full.
The first form paid that also where nothing stalled, since its slack grew with every loss, up to 26 ms. And its plan did not know of the time that the pacers lost, so the relays' queues were 66 ms; they are 45 to 50 now.

## The test that passed by its seed

In `HostsThatWaitForACore.ShareByWeight` every turn is 20 ms late on average, and the pacer makes up for 10. So an uplink carries 0.4 of its rate, but reported all of it, and its estimate drifted to 1.8 times the link.
The plan allowed the heavy origin 3.4 MB/s, of which its own host sent 1.2, while the light one was less bound. The ratio was chance: 1.5 to 2.8 on twelve seeds, eight of them over 2.5.
The estimate, the report and the gate now allow for a late host, which is the cure: 2.54 to 2.92 on the same twelve.

## What failed

The probes and switches are three patches in the commit "Keep the trials of a late thread in the history".

- **An engine that does not wait for its threads,** as in 5f4970cd. It is the nearest loser. On the slow machine, it is first in each pair:

  | | share | p99, ms |
  | --- | --- | --- |
  | with stalls, seeds 1 and 2 | 0.876 · 0.865 against 0.848 · 0.834 | 486 · 585 against 574 · 776 |
  | the same, if no thread steps in for another | 0.865 | 515 |
  | undisturbed | 0.916 against 0.903 | **524** against 464 |
  | undisturbed, with a factor of ten for five | 0.829 · 0.807 against 0.835 | **736** · 530 against 555 |

  The widest uplink is then 0.96 full, but nodes keep more threads and take up to 6% more CPU, and the narrow members are late in its place. That is one to three points, for a longer tail where nothing stalls, and new locks between threads. The fast machine hardly uses threads.
- **Ten times the median turn.** With stalls on the slow machine the limit still came into force: 0.74 to 0.79. Three times gave 0.873 and **965 ms** undisturbed, and no limit at all 0.877 and 635.
- **Sending as far ahead for any recurring wait.** Crowded hosts then carry more: 2.2 MB/s for 1.3 in the test above. But repairs and the gate act once a turn, and the uplink outran them. A member that was far behind took over 65 s to catch up in place of 25, and undeclared links were found seconds later. Two tests showed that.
- **One simpler bound for all slack,** a thirty-second of the round trip, with no threshold for stalls. It changed the timing of punctual hosts too, and two tests that lie near their bounds failed, with 0.949 for 0.95 and 629 ms for 600. The old rule therefore stays for all that is no stall.
- **Excusing only the slack that was spent** when a probe left. Once the estimate passed over samples with lost time, that gained at most two points in ten simulated cases, and nothing in most. Without a least allowance, the widest member's estimate once fell to 0.4 of its link, with 3.5 cores stolen.
- **Time slices of 0.3 ms, fewer and fuller threads, and 12 ms in the threads' queues** gave 0.868, 0.771 and 0.838, with 0.7 to 3.8 cores stolen. That says nothing.

## What stands in the way

On the slow machine the trial build **missed** three of the four targets, and met 600 ms with stalls in one run of two.

- **That machine is full.** At 0.90 the nodes take 17.5 cores and the lab 8, at real-time priority. The threads for datagrams run for 5.3 cores and wait for 4.3. A GB costs 5.5 core-seconds there, and 3.2 on the fast machine, where `true-rates` had 0.948 and 385 to 393 ms before any change.
- **The widest member's engine waits for its threads** for 40 to 50% of its time. That makes most of its turns late, so it still limits itself. The first of the failures is the cure, at its price.
- **With stalls, the slowest blocks wait for a repair.** We suspect that a burst from a late thread overflows a buffer in which 20 ms already wait, but have not traced it.
- **`Promises.CostGoodputAndNotDelayWhenTheHostsAreShortOfCpu` has a little less room.** On sixteen seeds its p99 was 392 to 518 ms, and is 392 to 543 with one of 620. The median is the same.
