# Carrying votes

## The problem

Every voter tells every member how far it has synced every stream. In `five-continents` that is about 700 blocks a second, times 3,540 pairs. A replay of
arrival times had predicted 2.4% of all uplinks and 130 ms more at the 99th percentile, for votes of seven bytes in a datagram of their own every 50 ms.
It could not say what 70,000 more datagrams a second do to the hosts.

## The roofline

- **Bytes.** A vote is at least its MAC, four bytes. One for each block and pair is 10 MB/s, or 1.2% of the uplinks. A stream has only twelve blocks a second, so a
  longer interval merges few votes, and saves mostly headers.
- **Delay.** The last member needs the vote of its fortieth voter, which is up to 140 ms away. So about 140 ms are distance.

## The options

The flow simulator runs the real voting code. `five-continents`, shortened to 6 s of warm-up and 6 s scored, seed 1. Each row changes constants of
`multicast/members/vote_sender.cpp` or `quorum/voting.cpp`. *Cores* are the simulator's model of trains, turns and bytes, without the counting of votes.

| votes | share | control, % of uplinks | tentative p99 | committed p50 | committed p99 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0.938 | 0.46 | 305 | | | 17.5 |
| own datagrams every 50 ms, whole heights | 0.920 | 2.78 | 309 | 353 | 442 | 18.4 |
| the same, abridged to five bytes | 0.924 | 2.28 | 308 | 352 | 441 | 18.5 |
| **riding on trains from 25 ms on, own datagram by 50 ms** | **0.921** | **2.43** | **304** | **351** | **442** | **17.6** |
| riding from 37 ms on | 0.923 | 2.30 | 304 | 355 | 446 | 18.0 |
| the same, with at most 1/16 of a narrow uplink, and not 1/8 | 0.926 | 2.16 | 304 | 381 | 447 | 17.9 |
| riding from 12 ms on, own datagram by 25 ms | 0.916 | 3.05 | 310 | 342 | 441 | 17.8 |
| riding from 75 ms on, own datagram by 100 ms | 0.927 | 1.92 | 303 | 380 | 455 | 17.5 |

Abridging gains 0.5% of the uplinks by itself, and more once heights have three or four bytes. Riding gains 0.9 cores, and costs 0.15% since frames are more frequent.
We chose it because the lab runs out of cores before it runs out of bytes. At real rates blocks are fifty times as large, and the votes' bytes vanish.

At full length the share goes from 0.940 to 0.921, the tentative p99 from 296 to 298 ms, and the committed p99 is 438 ms. **The aim of 0.93 is missed**, and no row reaches it.
The plan needed no change: votes count as control bytes, which it already measures and leaves room for.

At a tenth, half, nine tenths and all of the capacity (`--load` 0.0167, 0.083, 0.15 and 0.167, shortened as above) the committed p99 is 334, 384, 466 and 437 ms.

## In the lab

`tallyrun-lab run scenarios/five-continents.toml --warmup 10 --measure 10`, on a fresh 32-core machine, in turn. `f6414cd4` ran with `--committed --tentative --certificates`, so with two
subscribers at each site, and `a2d779ac` with one. The machine's host often withheld its cores. Runs in italics were not valid by the lab's own measure.

| | share | tentative p99 | committed p99 | certificate p99 |
| --- | --- | --- | --- | --- |
| `a2d779ac` | 0.935 · 0.936 · *0.689* | 393 · 336 · *1,596* | | |
| `f6414cd4` | *0.575* · 0.902 · *0.831* | *2,100* · 459 · *862* | *2,135* · 555 · *897* | *2,360* · 759 · *722* |
| the same, `--load-factor 0.15`, 8 s and 8 s | *0.634* · *0.721* · 0.917 | *1,126* · *2,130* · 486 | *1,281* · *2,154* · 591 | *1,503* · *2,060* · 847 |

No run had a violation. The valid runs keep a share of 0.90, 600 ms for commits and 900 ms for certificates. **They miss both bounds on what may be added**: the committed p99 is 163 to 220 ms above
the earlier release's, against 150, and the tentative p99 67 to 124 ms, against 20. The commit itself adds only about 100 ms to the tentative figure, so the loss is in delivery.
We have not separated the votes' work from the second subscribers', the other changes between the two commits, and the host.

On the development machine when idle (32 cores), with one subscriber at each site, `--warmup 12 --measure 15`, seeds 1 to 3 in turn, and the same lab for both. All were valid, with no violation.

| | share | worst origin | p99, ms | the nodes' cores |
| --- | --- | --- | --- | --- |
| `a2d779ac` | 0.936 · 0.938 · 0.937 | 0.924 · 0.921 · 0.919 | 324 · 326 · 310 | 16.9 · 16.8 · 15.0 |
| `c867a854` | 0.917 · 0.918 · 0.916 | 0.902 · 0.904 · 0.904 | 373 · 312 · 330 | 18.8 · 15.5 · 16.6 |
| the same with `--committed --certificates`, seed 1 | 0.918 | 0.906 | 449; certificates 610 | 17.7 |

So most of that loss was the second subscribers' or the host's. The tentative p99 still misses its bound in one seed of three, and votes cost two points of the share.

## Wrong guesses

- **Riding would save the 51 bytes of a header.** A saturated relay's datagrams are full, so the votes mostly get one more datagram in the same train. That saves a system call, and no byte.
- **A shorter interval would cut the p99.** Halving it gains 1 ms. The tail is distance.
- **Among few members votes cost nothing.** At 8 ms apart, eight members with 7 Mbit/s downlinks fell to 0.893 of their optimum. So the interval is under 50 ms only where that takes under 1/400 of a link.
- **Votes could keep their pace on a late host.** Among 125 members on half the cores that they need, requests for repairs rose to 776 a second, where the test allows 500.
  The interval now grows with the square of the hubs' lateness.
- **The MAC would be the cost of counting.** In a profile of the simulator SipHash had 2.7%, and one cache miss for each vote, on its voter's progress, about 6%. A frame's misses are now
  prefetched together. We did not measure that by itself. Before it, voting took about a sixtieth of a core at each of sixty saturated nodes.

## A thousand members

Sixteen voters, at 100 ms, would send 160,000 datagrams a second, beside 70,000 trains of data. In a `thousand` cut to 30 s, which is still settling then, the modelled cores rose
from 22.4 to 26.2, and the tentative p99 from 573 to 1,203 ms.

| option | |
| --- | --- |
| each member's hub bundles the sixteen frames | about 36,000 datagrams, by arithmetic. But it adds a wait, and one dead or hostile hub stalls its members' commits. Not built |
| **prompt votes only where somebody awaits a commit** | a flag in the heartbeat. The others' votes ride on the data, or leave after a quarter of a heartbeat |

So a network in which every member reads committed batches still pays the full price. [Once the network has settled, that price is small](rare-heartbeats.md#wrong-guesses).

## Not tried

One MAC for four streams would make a vote two bytes, and by arithmetic reach 0.93. But it counts only once the receiver has all four blocks, so one stalled stream would delay others.
[That has since been built.](quick-votes.md)
