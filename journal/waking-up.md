# When the engine's thread wakes, and which allocator it uses

**The problem.** Sixty nodes on one machine took 19.5 cores. In a profile the largest entry was the scheduler: the
engine's thread was switched in 2,800 times a second. At 250 nearly idle nodes a wake-up cost about 60 µs of CPU, with
cold caches, whatever it found to do.

**How it was measured.** The machine was busy with other work, so the variants ran side by side in one lab run, each on
every sixth (or third) node, and CPU time was read from `/proc`. One run each. The variants were switches in an
uncommitted build.

| `five-continents`, the engine's thread | cores a node | switches a second | peak MB |
| --- | --- | --- | --- |
| wake for every datagram and deadline | 0.241 | 3,700 | 53 |
| gather datagrams for 1 ms, keep every deadline (the first version) | 0.218 | 3,260 | 53 |
| **one turn a millisecond under traffic** | 0.170 | 1,460 | 54 |
| one turn in 2 ms | 0.152 | 1,160 | 55 |
| **1 ms, with jemalloc** | 0.155 | 1,420 | 70 |
| 1 ms, with mimalloc | 0.166 | 1,330 | 62 |

The wrong guess was that arrivals caused the wake-ups. Most came from the pacer, which names a deadline for every train.
It keeps 4 ms of credit, so being a millisecond late costs nothing; 2 ms would use up half of that margin.

| `thousand` cut to 250 sites, same total load | thousandths of a core, whole node | the engine's switches a second |
| --- | --- | --- |
| handle each stray datagram at once | 27 | 330 |
| let them gather for 10 ms | 22 | 180 |
| for 20 ms | 19 | 120 |

A node now gathers a trickle for 20 µs times the number of members, so not at all below 100, and for 20 ms among a
thousand. Deadlines and clients still wake it. The price in that run was a p99 of 231 ms, against 193 ms before.
[Later](short-of-cpu.md) this became 10 ms for hubs and 75 for the others.

**What the fixed turn broke.** On `full-rate`, origins sometimes stuck at 52 MB/s with idle links and idle cores. The
API, the waiting room and the receipts were suspected in turn. The number gave it away: it is one train a millisecond. When
a downlink overflowed, the dispatcher allowed itself no burst at all, so each poll sent one train. Every pacer must
allow for at least one turn.

**The allocator.** On `full-rate`, glibc's `malloc` led the engine's profile after copying. Six short runs each on an idle
32-core machine, before the fix above, gave 0.23-0.35 of the optimum with glibc and 0.28-0.42 with jemalloc; three
earlier ones gave 0.17-0.30 and 0.08-0.31. That decides nothing. We chose jemalloc for the 9% in the first table.

It first kept freed pages for 3 s, which broke the memory bound of the test with 24 clients of 16 MiB each. Three runs
for each setting peaked at 241-259 MB (3 s), 198-225 (1 s), 197-199 (0.3 s, chosen) and 176-180 (not at all). The
tables above are from 3 s.
