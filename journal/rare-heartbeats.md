# Rare heartbeats, and what a thousand members still cost

## The problem

Every pair of members exchanged a heartbeat in each period. Among a thousand that is 200,000 a second and 46 MB/s, at any load.
`thousand` took 25 to 27 of a machine's 32 cores, [missed its p99 of 600 ms in every seed](figures-with-votes.md), and did not drain on 16 cores.
Nine in ten of those heartbeats pass between two *ordinary* members, which neither relay nor vote.

## The options

| option | |
| --- | --- |
| Ordinary pairs never write. The lease counts voters only, and hubs sum up the reports | About 25,000 a second. But a start still asks a majority of all members what they know of its stream, and that majority must meet the lease's. Not built |
| Hubs say who is alive | A hub's word would count about others. Not built |
| A longer period for everybody | It would slow the relays' news, the votes' repeats and every start as much. Not built |
| **A lull: ordinary pairs write in one round of six, and at once when it matters** | About 55,000 a second, by arithmetic |

A lull (`multicast/members/lull.h`) begins once two members have heard each other for eight heartbeats. It ends when either restarts, is overdue, or becomes a hub or a voter.
A demand or an intake that would change the other's plan goes in the next round, unless the host is late. Urgent notes leave at once, as before.
Each heartbeat says whether the next may be rare, so the two need not agree. Up to 200 members there is no lull.

**The price,** among a thousand: a lease lasts 111 s and not 61, and an ordinary member takes 95 s and not 20 to notice that another has died. Hubs and voters still take 20.

## What it gains

| `thousand`, seed 1 | control | `wire_expansion` | refused | p50, ms | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- | --- | --- |
| simulated: the same run before and after the lulls begin | 1.4% → 0.8% of the uplinks | 1.39 after | 0 | 238 | 322 | |
| lab, `4b6a280f` | 54 MB/s | 2.05 | 496 | 3,201 | 11,224 | 27.1 |
| lab, `562c14e9` | 28 MB/s | 1.55 | 0 | 534 | 2,344 | 26.1 |
| lab, `562c14e9`, with the lab itself on 16 cores | 25 MB/s | 3.18 | 1,183 | 23,256 | ∞ | 13.9 |

The lab's runs are `tallyrun-lab run scenarios/thousand.toml --warmup 90 --measure 30`, one each, on fresh 32-core machines. The last had 474 batches still on their way when its drain of 15 s ended.
The two commits ran on different machines, and differ in much else. The older one's other seeds had a p99 of 818 and 2,717 ms. So only the bytes are a measured gain. **Both targets are still missed.**

## Where the cores go

We profiled smaller networks under the whole load of `thousand`. The period grows with the members, so each node has as many heartbeats and blocks as among a thousand.

| percent of all samples | 250 members, no lulls, keys warm | 500 members, 18 to 26 s into the load, tables made late |
| --- | --- | --- |
| signatures and their tables | 6.5 | 20.7 |
| custody and the engine: notes, ticks and blocks | 7.6 | 7.2 |
| the multicast | 5.9 | 4.7 |
| the kernel, on the engine's thread: sockets and waking | 16.5 | 10.8 |
| the rest of that thread | 18.6 | 17.4 |
| appending and syncing replicas | 22.4 | 15.0 |
| the subscribers' threads | 9.5 | 6.8 |
| key exchanges | under 0.4 | 4.5 |

**The roofline.** The load is 80 blocks a second, each with two signatures, at a thousand nodes. Those 160,000 checks take 2 cores with warm tables in the cache, and 12 at the rate that this machine checks without tables.
Sixteen cores leave the nodes 14, or 175 µs for all that a node does for a block. It takes 330. The links are 5% used, and the simulator shows what they allow: 322 ms.

What is left is spread thinly. The largest single piece that need not be there is the manifest: each sync of the replicas copies and writes the end of every stream, though about six have changed.

## Wrong guesses

- **Heartbeats were 11 of the 25 cores.** An idle network took that much, but much of it is waking and ticking, which the blocks cause anyway.
- **Making the keys' tables later would flatten the start.** `c2d5304c` made one at every fourth miss. That lowers the peak by a third, but adds three full checks for each key:
  470 core-seconds, by arithmetic, on a machine that has none to spare. Batches were refused until 70 s into the warm-up, and a sixth of the keys would still have had no table when the scoring began.
  We took it back after the runs above, and have not run the lab since.
- **Votes double the tentative p99 when all read committed batches.** That came from [a run of 30 s](carrying-votes.md#a-thousand-members), in which the members were still meeting.
  After 50 s of warm-up, with `--committed` and no lulls, the simulated tentative p99 is 326 ms and the committed one 519. The votes add 0.4% of the uplinks and about one modelled core. So we built no bundling of votes.
- **A rare note is just a late note.** `Uptake` recounts all peers whenever a majority's word is over two heartbeats old, which in a lull is at every note. That was 1% of the profile at 500 members. It now allows for the lull.
