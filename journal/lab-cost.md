# What the lab costs

## The problem

The lab took a quarter of a run's CPU in `five-continents` and a third in `true-rates`. Nodes that are short of cores miss their promises, so that limits what one
machine can show. The aim was half, with no check dropped. **That was missed:** at best it took 0.61 to 0.70 of what it did, and it gave some of that back to stay punctual.
In `five-continents` it now takes about 0.7.

## Where it went

`perf` on `five-continents`, where the lab took 5.7 cores for 575,000 packets a second:

| part | share |
| --- | --- |
| the kernel, in the emulator's writes: allocating, routing, queueing at the node's socket | 29% |
| the same, in its reads | 9% |
| twelve threads of the emulator going to sleep and waking, 4,000 times a second each | 17% |
| the emulator's own code, mostly waiting for cache lines | 13% |
| the clients' code: signing, AES, copying | 15% |
| their system calls and wake-ups | 11% |

We had expected the copies to lead. They were 8%. A wake-up costs this virtual machine about 20 µs. The observers and the disks' watch are 0.1 to 0.2 cores together, and the judge runs after the nodes are gone.

## The roofline

With one TUN device a site, the reads and writes are the floor. In `five-continents` they take 1.9 cores, and the clients' socket calls 0.35, which makes **2.2**.
In `true-rates` the lab carries 3.5 GB/s and reads as much again. Its four copies take 1.7 cores, the kernel's other work in those calls 1.5, and hashing the load 0.2: **3.4**.
So half of the old cost lies only a quarter to a third above the floor. At its cheapest the lab stood at 1.6 and 1.8 times it. These floors are sums from profiles, and no limit of the hardware.

## What each change gained

A fresh 32-core AMD EPYC, one node program throughout, and one shortened run each: 7 + 6 s, 5 + 5 s and 15 + 8 s. Each row adds to those above it. The emulator's and
the clients' threads are counted apart, so one run shows one change of each. Differences under about 0.2 cores are noise.

| the emulator's cores | `five-continents` | `true-rates` | `thousand` |
| --- | --- | --- | --- |
| before | 3.95 | 4.08 | 3.34 |
| only as many threads as keep up, halved below 30% busy (6d9dd051) | 3.77 | 4.01 | |
| a beat of 0.5 ms, for 0.25 (7d3c2300) | 3.65 | 3.40 | |
| write site by site, and fetch the next frame meanwhile (8c4c5497) | 3.31 | 3.39 | |
| no cache line that a reader writes and a writer reads (5258716a) | 3.43 | 3.18 | |
| halve the threads below 42% busy (db60a73d) | 2.75 | 2.76 | 2.26 |

| the clients' cores | `five-continents` | `true-rates` | `thousand` |
| --- | --- | --- | --- |
| before, two runs | 1.70, 1.60 | 4.19, 4.32 | 0.96 |
| idle connections rest, on as few threads as keep up (beffc60b) | 1.47 | 4.43 | |
| signatures from a table of nonces (edc04c43) | 1.29 | 4.45 | |
| check a message where it was read (d67d8a3a) | 1.16 | 4.33 | |
| payloads without AES (4b008f90), together with the last row above | 0.66 | 2.94 | 0.44 |

| all of the lab | `five-continents` | `true-rates` | `thousand` |
| --- | --- | --- | --- |
| cores, before → after | 5.92 → 3.62 | 8.52 → 6.00 | 4.41 → 2.84 |
| the nodes' cores | 16.2 → 14.4 | 15.6 → 16.7 | 27.4 → 28.9 |
| share of the optimum | 0.937 → 0.936 | 0.74 → 0.81 | |

Both runs of `thousand` were too short for it to settle or drain, and had no core idle. They show only what the lab takes of a full machine, and its steps were not timed there.

## What failed

- **Fewer threads gained nothing at first.** Eight threads that are each a third busy never fell below the bound of 30%, since waking is a good part of what keeps them busy.
  With 42% they become four, and each finds its caches warm as well.
- **The beat of 0.5 ms broke the calibration.** Each wake-up lengthened it, an idle round trip read 1.4 ms long, and one under jitter 2.02 ms, where 2 are allowed. It is
  now a steady 0.4 ms, which gives back a part of that row's gain.
- **Parting the cache lines** shows in the profile, and not beyond the noise in the runs.
- **Threads that may be 90% busy are not punctual.** On a full machine the emulator stood still for 120 to 230 ms, against 15 before; perhaps the kernel takes a core back from
  a real-time thread that starves the others. With a bound of 75% it is 17 to 23 ms. And the clients were late for 0.98% of their work in `true-rates`, where 1% is invalid.
  So the emulator's threads now double above 75% busy and halve below 40%, and the clients' at 60% and 32%.
- **Fewer threads made an old stall matter.** An ordinary thread unmapped warm memory, which holds the address space against a heap that grows. Two short runs were invalid, with
  2.0% and 1.3% of the clients' work late; the old lab had 0.8%. Smaller steps (cd167e53) were not enough. With a punctual thread and `MADV_DONTNEED`, two runs had 0.00%.

With those corrections, `five-continents` took 3.9 and 4.2 cores on the machine of the first profile, for 5.7. The other two scenarios were not timed again, and nothing was timed three times in turn.
Single packets gain nothing: the calibration's 550,000 a second take about 4.5 cores, before and after.

## Rivals

| design | measured | why not |
| --- | --- | --- |
| Leave packets in the kernel, and delay only their verdicts (NFQUEUE) | A prototype on a busy machine, in core-seconds a GB: 0.21 for GSO batches of 44, 0.30 for 20, 1.2 for four, and 3.7 to 5.2 for single packets. Ours takes 0.8 in `true-rates` | It would save up to two cores there. But it cannot split a GSO batch, so no queue, loss, jitter or `coalesced_max` could act on single packets. Nodes would get whole batches, which flatters them, and all other scenarios would need the TUN path as well |
| Keep segments together for 0.5 ms of their slowest link, for 0.25 | The emulator takes 2.34 cores for 2.75 in `five-continents` | Nodes would get up to twice as many datagrams in a read as before |
| Preload a library that takes packets past the kernel | not built | The nodes would no longer pay for their sockets |
