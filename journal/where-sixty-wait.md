# Where sixty members wait

[Two hundred and a thousand](where-the-time-goes.md) have their own table.

## The problem

Real nodes in `five-continents` took [about 65 ms longer](pivotal-voters.md#in-the-lab) than simulated ones, and nobody knew why.

## The table

Each node noted when each block passed each step. *Real* is 0.6.0 at full length with seed 2, on a virtual AMD EPYC with 32 cores, and a third of the origins were traced. *Simulated* has seed 1, with 6 s of warm-up and 4 scored.
A cell is when half, 90% and the last of the chunks or members had finished, in ms after the save. Typical blocks are those from p40 to p60, and slow ones the slowest 2%.

| | simulated: typical | slow | real: typical | slow |
| --- | --- | --- | --- | --- |
| left the origin | 0 · 2 · 2 | 4 · 7 · 8 | 1 · 1 · 2 | 2 · 7 · 7 |
| at a relay | 27 · 49 · 60 | 72 · 78 · 91 | 38 · 62 · 74 | 58 · 85 · 94 |
| its round began | 66 · 91 · 103 | 86 · 110 · 120 | 68 · 99 · 112 | 90 · 128 · 153 |
| its round ended | 82 · 108 · 120 | 103 · 131 · 145 | 97 · 128 · 141 | 124 · 164 · 190 |
| whole at a member | 176 · 235 · 237 | 233 · 274 · 276 | 206 · 260 · 267 | 267 · 307 · 316 |
| gathered | 190 · 242 · 256 | 243 · 287 · 295 | 218 · 268 · 282 | 277 · 318 · 330 |
| checked and synced | 196 · 248 · 262 | 249 · 293 · 301 | 227 · 276 · 293 | 287 · 327 · 345 |
| committed | 303 · 331 · 335 | 358 · 392 · 402 | 344 · 374 · 383 | 401 · 441 · 456 |
| recorded | 304 · 332 · 336 | 359 · 393 · 403 | 355 · 383 · 400 | 415 · 452 · 478 |
| **read by the last member: p50, p99** | **337** | **406** | **414** | **489** |
| the limit, which is distance alone | 185 | 290 | 185 | 290 |
| share of the optimum | 0.932 | | 0.926 | |

**The members mostly wait.** Of a typical real commit's 414 ms, 185 are the least distance, about 40 the relays' queues, 30 a round, and 12 gathering. Checks and both syncs take about 20 with their hand-overs. The rest is detours, the links' queues and the votes' timers.
A node takes 0.3 cores, and its uplink is always sending. The long tail is 17 ms. Of the slowest blocks, 29 in 69 came from the two traced origins in South America, which have the longest way and the narrowest links.

## The 65 ms

**No queue builds with time.** The relays' mean queue was 46 to 54 ms throughout. But from the fourth second on, every node's worst wait was 12 to 15 ms, with ten or more cores idle.
From 10 ms on [the host controller](one-host-controller.md) saves work, so turns took 6 ms for 3, and rounds were up to twice as long. Each node also sent 7 ms ahead, which queues on each of three hops.

| single real runs, 10 s of warm-up and 12 scored | share | p50; p99, ms | core-seconds a GB | cores stolen |
| --- | --- | --- | --- | --- |
| 0.6.0 | 0.931 | 393; 463 | 19.2 | 0 |
| no longer turns or rounds | 0.930 | 378; 453 | 23.1 | 0.7 |
| and nothing sent ahead | 0.917 | 363; 434 | 22.9 | 0.3 |
| 0.6.0, gathering for 3 ms and not 22 | 0.932 | 389; 454 | 21.6 | 0 |

The last 26 ms to the simulator are the emulator's beat, the threads' hand-overs, and the way to the subscriber, each at the slowest of sixty.

**The long waits are rare, and not the node's own work.** The mean wait was 0.7 to 1.5 ms, and the p99 7 to 10. Every second or two a step of an engine's turn took over 8 ms, of which it computed for 1 to 3. We did not find who had its core meanwhile; the lab's own threads have real-time priority.

## What we chose

A hub saves work by ten times its mean wait, but by no less than half of the worst and no more than all of it. It still sends ahead by the worst.

| single real runs, 8 s and 10 or 12 s | share | p50; p99, ms | core-seconds a GB | cores stolen |
| --- | --- | --- | --- | --- |
| 0.6.0 | 0.923 | 421; 526 | 21.6 | 2.4 |
| **by the mean** | 0.927 | 386; 451 | 23.5 | 0.6 |
| and time slices of 0.3 ms for the engine, twice | 0.930; 0.929 | 392; 471 and 379; 443 | 22.3; 22.0 | 0.2; 0 |
| and for every thread | 0.928 | 375; 443 | 24.1 | 0.4 |
| all nodes on 13 cores: 0.6.0 | 0.907 | 537; 1,340 | 14.9 | 0.1 |
| **by the mean** | 0.929 | 476; 588 | 15.9 | 0 |
| and slices for the engine | 0.865 | 464; 545 | 17.3 | 0 |

So it gains 15 to 35 ms, and **costs up to a fifth more CPU while cores are idle**. Runs of 0.6.0 from which cores were stolen lie at the upper end, so that range is rough.
Short slices (`sched_setattr`) ended late wake-ups, but not the loss of a core during a turn. Their gain is within the noise, and we left them out.

## What failed

These are simulated, with `--cores 14` and `--cores 11`, where 16.4 are needed.

| work is saved | 14 cores: share; p99, ms | 11 cores |
| --- | --- | --- |
| as in 0.6.0 | 0.928; 503 | 0.846; 619 |
| only from 20 ms | | 0.792; 615 |
| from 15 ms, and twice as steeply | 0.914; 604 | 0.830; 611 |
| by 1.6 times the mean of each 100 ms's longest wait | 0.921; 532 | 0.820; 630 |
| **by the mean** | 0.929; 520 | 0.825; 593 |

## What stands in the way

**The aim of 330 and 420 ms is missed,** also by the simulator's punctual hosts at p50. What is left is traded against share, at 10 to 15 ms for a point: sending ahead, [the queues' target](pivotal-voters.md#what-each-change-gains), and [the votes' interval](quick-votes.md).
The share is at its aim and has none to give. [A committee](planning-a-committee.md) is the one lever that costs none.

The probes and switches were not kept. [Later ones](a-late-thread.md#what-failed) follow a block in the same way.
