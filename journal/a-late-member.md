# A late member

## The problem

Six of the sixty members of `five-continents` were stopped for 60 ms in every 100: sites 5, 15, 28, 40, 48 and 57, which have 7% of the uplinks. The share fell from 0.93 to 0.88, and the p99 rose from about 450 ms to 1,200. Something made 800 ms of a stop of 60.

The flow simulator now plays this (`--stalls 60 --late 5,15,28,40,48,57`), and showed the same: 0.87 and 1,380 ms. [A late thread](a-late-thread.md) and [shared machines](shared-machines.md) have the other cases of late hosts.

## Where the time goes

Real nodes with committed readers, seed 2, one run each, on two virtual AMD EPYCs with 32 cores. Both runs were valid, had about ten or more cores idle and lost at most 0.1 to the host. *After* is the best of three, whose other p99 were 624 ms and, with two cores stolen, 707.
Each node noted when it dispatched, queued, received, stored and committed the blocks of a third of the origins. We followed each block back from the member that stored it last, along the chunk that came last.
A cell has the means of the typical blocks (p45 to p55) and of the slowest 3%, in ms.

| | before | after | the limit |
| --- | --- | --- | --- |
| share of the optimum; the worst origin's | 0.890; 0.82 | 0.899; 0.88 | about 0.90, see below |
| **saved until read by the last member:** p50; p99 | **525; 1,083** | **452; 596** | 185; 290, and a stop |
| whole at half · 90% · the last of the members, typical | 246 · 309 · 344 | 203 · 262 · 293 | |
| the same, slowest | 602 · 966 · 1,115 | 264 · 320 · 355 | |
| stored at half · 90% · the last, typical | 258 · 319 · 371 | 221 · 277 · 337 | |
| the same, slowest | 611 · 975 · 1,131 | 283 · 337 · 405 | |
| **the way of the last chunk** | | | |
| at the origin, and the first hop | 27; 0 | 38; 36 | |
| in the relay's socket and queue | 126; 14 | 68; 128 | |
| its round, and the second hop | 115; 4 | 133; 133 | |
| waiting for a repair | 63; **1,195** | 3; 9 | |
| in the receiver's socket | 30; 16 | 35; 31 | |
| gathering, checking and storing | 46; 23 | 62; 66 | |
| then the sync, the votes and the commit | 143; 36 | 102; 166 | |
| blocks whose last chunk was repaired | 11%; **98%** | 1%; 2% | |
| whose origin was late | 17%; 45% | 13%; 15% | |
| whose last relay was | 58%; 55% | 19%; 69% | |
| whose last member was | 84%; 64% | 92%; 91% | |

The parts of the first column add up to more than the whole, since half of the slowest blocks waited for a repair of an earlier one. Saving comes before the clock starts.
The nodes computed for under 0.3 cores each, and the punctual ones' uplinks were full. So they waited, and for repairs.

**The multiplier.** A late host sends a burst when it wakes, and its link drains during the next stop. The probe that it sends first then finds no queue, so three busy samples in a row never came. And a rule let a late host climb at a low use (`pace_kept`).
So the six took their uplinks for 1.1 to 1.9 times the truth, and dropped 4 to 19% of what they sent (simulated). A round goes to one region after another, so a whole region lacked the same chunk. Its members asked two neighbours in vain before they asked the origin.

## What we chose

1. **The link is judged by the time in which the host ran.** Samples with lost time in them are passed over, unless the link loses datagrams or stays busy through the stop. On a link so narrow that every sample has some, that time is cut out. `pace_kept` and its two tuned numbers are gone.
2. **A host offers only the time that it keeps.** That now counts work which waited in the socket.
3. **Lateness is distance,** up to 80 ms: in the way through a relay, in the choice of a holder for repairs, and in the choice of pivots.
4. **A hub that is late alone, and always catches up, does no less.** It used to cut its uplink to 15% for 4 to 13 s, until it saw that this cured nothing. And its turns of 12 ms made a block meet two more stops on its way through the node.
5. **A late origin makes up for its stops,** at the gate and in what may wait behind it.

## What each change gains

*Simulated,* on the six members above, with 8 s of warm-up and 6 scored. Each row adds to the one above; 0.004 and 15 ms are noise.

| | share | p50; p99, ms | repair requests |
| --- | --- | --- | --- |
| before | 0.873 | 488; 1,382 | 61,244 |
| no climbing at a low use | 0.905 | 424; 555 | 85 |
| and samples passed over (1) | 0.906 | 425; 549 | 118 |
| and the time kept (2) | 0.908 | 397; 492 | 16 |
| and the relay's way (3) | 0.907 | 392; 478 | 44 |
| and the holders | 0.908 | 393; 482 | 28 |

The second row alone never finds an uplink that was declared too low, which is what the third is for. The holders gain nothing here, since hardly anything is repaired.
Passing over late pivots took 17, 9 and 12 ms off the p99 of three other runs, and moved their shares by −0.004, +0.003 and −0.012.
On real nodes, the short turns of 4 took 482; 617 ms to 416; 514, one run each. The gate of 5 changed nothing beside stops of 60 ms, in three real pairs. Beside stops of 150 ms it took the worst origin from 0.73 to 0.82, simulated.

**Other members, stops and links,** *simulated* among twenty, of which three are late and have a fifth of the uplinks. One run each: share; p99 in ms.

| | before | after |
| --- | --- | --- |
| nobody late | 0.930; 381 | 0.930; 381 |
| stopped for 15 ms in 25 | 0.920; 409 | 0.929; 402 |
| for 30 in 100 | 0.874; 440 | 0.920; 397 |
| for 60 in 100 | 0.866; 1,215 | 0.867; 427 |
| for 85 in 100 | 0.780; 2,005 | 0.824; 470 |
| for 150 in 400 | 0.861; 686 | 0.859; 537 |
| for 300 in 2,000 | 0.888; 679 | 0.881; 678 |
| for 60 in 100, with no uplink declared | 0.867; 1,171 | 0.831; 418 |
| declared three times too high | 0.851; 1,053 | 0.828; 425 |
| declared at 0.3 of the truth | 0.857; 1,047 | 0.866; 429 |
| with buffers of 10 ms | 0.817; 1,220 | 0.831; 422 |
| everybody stopped for 40 in 100 | 0.589; 2,034 | 0.748; 519 |
| everybody waits 6 ms for a core | 0.747; 516 | 0.876; 517 |
| everybody waits 20 ms | 0.363; 4,292 | 0.578; 1,145 |

The second column includes the changes for [late threads](a-late-thread.md). Where the share is lower than before, the late hosts had sent further ahead than their links' buffers hold. A tester saw the same price on real nodes, among two or three members whose late one has the widest uplink: 0.80 in place of 0.90.
[The runs in turn with 0.6.0](figures-of-late-hosts.md) have the final build.

## What failed

- **Cutting the lost time out of every sample.** Such a sample shows the pacer's rate, and not the link's. Estimates stayed up to 1.28 times too high.
- **Doing so, but reading the capacity only off unbroken samples.** Up to 1.35 times. We had expected this to be the best of both.
- **Climbing only for the time of the samples that count.** A tester found that a late host then took 25 s to regain its uplink after a dip, where it had taken 7. We had seen it slow, and had given our own test more time in place of asking why.
- **Climbing for all the time, always.** Where everybody waits 20 ms, overshoots cost 0.07 of the share. So that holds only below a capacity that the link has had, or before its first queue.
- **Judging broken samples after two round trips without a whole one.** Over short round trips that was the rule and not the exception. Crowded hosts overrated their links by up to 60%, and `HostsThatWaitForACore.ShareByWeight` failed. They now wait for over a second.
- **Counting half of a relay's lateness.** That gained 0.015 beside stops of 150 ms, as the bound does too. But on real nodes late relays then had up to 69% of the slowest blocks; the first table is from that build.
- **A wrong guess:** that origins resend too late, or receivers wait too long. Neither timer needed a change once nothing was dropped.

The probes and switches are in the commit "Keep the probes and switches for late members in the history", the losing estimates in the three that follow its removal, and the script in "Keep the script that follows a block's way in the history".

## What stands in the way

- **The share.** A stopped host sends nothing but what waits in its link's buffer, which is 24 ms of each stop. So the six use 0.57 of their uplinks, and 0.93 becomes 0.93 × (1 − 0.07 × 0.43) = 0.90. Sending further ahead would delay every chunk of theirs by as much.
- **The tail.** Nine times in ten the last reader is one of the six. A block needs some 30 ms of running to get through a node, and its commit more, while these hosts run for 40 ms at a time. So it meets two or three stops there, which no other member can shorten.
- **A narrow uplink recovers more slowly on a late host.** Stopped for 30 ms in 50, it took 9 to 11 s after a dip, simulated; real nodes of 0.6.0's rule took 7.
- **A loss at a relay's uplink is still repaired slowly,** in up to a second, as when a late host's link also collapses.
