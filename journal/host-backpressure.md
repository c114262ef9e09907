# Turning a shortage of CPU into backpressure

## The problem

`five-continents`, confined to 14 cores, carried 0.41 of its optimum with a p99 of 5.0 s. The origins went on admitting what the links could
have carried, and the rest stood in queues. The one rule about slow hosts watched how long a whole block waits to be stored, and that was never long.
The queues were before it, in the relays and in the sockets.

**How far to trust the figures.** Lab runs are single and shortened, to 8-14 s of warm-up and 5-8 s scored. Compilers and simulators ran beside them at idle
priority, and slowed the cores that they shared: one signature check took 43 to 70 µs, against 42 on the quiet machine. So 14 cores were worth as
few as nine. Most variants were switches in an uncommitted build.

## Where the CPU goes

Cores of the mean node, from `perf` and `/proc`, on all 32 cores at 0.85 of the optimum. The busiest node took 0.39, and the lab 5.2.

| | cores |
| --- | --- |
| signatures: 840 batches and 590 blocks a second | 0.085 |
| the engine's own code, with its allocations and copies | 0.07 |
| the engine's system calls: about 2,000 trains out and 4,000 messages in, a second | 0.045 |
| the API's thread | 0.048 |
| the replica store, and the origin's log | 0.032 |
| hashing and encryption | 0.025 |
| the rest | 0.01 |

Apart from signatures the profile is flat, and its top entries are first touches of memory: sixty processes share the caches.

## A machine for the simulator (b6b749c)

With `--cores`, all nodes share a machine. A turn costs 150 µs, a train 16, a signature 60, storing and delivering a block 40, and a byte 8 ns in and 2 ns out.
Those are fitted by hand to the mean node on 32 and on 14 cores. Work that the cores cannot do at once queues, and a node that wakes waits for an exponential
time whose mean is that queue. On 10.7 cores, which is what the lab left the nodes, it carried 0.44 with a p99 of 1.0 s. So it shows the loss of goodput, but
only a fifth of the delay: its scheduler is fair, while Linux starved a few engines for hundreds of milliseconds as the others ran on time. It has no threads either,
so it says nothing about one node at 10 Gbit/s.

## What we chose (874a16a)

A late host reports a narrower uplink. The plan and the grants already turn that into a lower admission rate, and add it up over all relays, so one noisy host moves it little.

- **The duty cycle** is the part of the time with work for which the pacer really sent. Before, a relay that filled half of its link still promised all of it.
- **The throttle** closes while the mean wait in the socket exceeds 7 ms. An engine that is behind with its reading still sends on time, so its duty cycle stays high.
- **Less work for each byte.** Turns grow to 8 ms, and the rest between them counts from a turn's end. Rounds grow up to fourfold, and blocks eightfold.
- **A buffer is trusted until something is lost.** Sending ahead was allowed only into a buffer that had held a queue, and a late host never builds one.

Simulated, `five-continents` on 10.7 cores, 5 s scored, one seed. The rows of a group differ only as stated.

| | share | p99, ms |
| --- | --- | --- |
| before | 0.44 | 1,031 |
| buffer trusted, longer turns and rounds | 0.55 | 2,050 |
| and the duty cycle | 0.49 | 2,111 |
| **with a throttle at 15 ms** | 0.53 | 677 |
| without the duty cycle | 0.52 | 1,770 |
| without trusting the buffer | 0.46 | 582 |
| without longer rounds | 0.42 | 826 |
| the throttle at 25 ms | 0.51 | 2,462 |
| **with a throttle at 7.5 ms, and blocks up to eight times as long** | 0.61 | 606 |
| four times | 0.56 | 529 |
| twelve times | 0.65 | 663 |

In the lab, on 14 cores, in the order tried:

| | share | p99, ms |
| --- | --- | --- |
| before | 0.41 | 4,995 |
| a fixed limit of 8.9 MB/s, long turns, rounds and blocks | 0.31 | 2,441 |
| the duty cycle, and the buffer trusted | 0.25 | 4,818 |
| and a throttle at 15 ms; at 9 ms | 0.33; 0.38 | 1,533; 1,815 |
| at 7 ms, and rest counted from a turn's end | 0.43 | 863 |
| nearly the same, twice more | 0.30, 0.34 | 1,201, 977 |
| **as it is now** (fd96379), seeds 1 and 2 | 0.28, 0.36 | 936, 861 |

The delay fell fivefold, and the goodput did not rise: the aim of 0.60 is **missed** in the lab, and that of 900 ms in one run of two. The same code
simulated gives 0.59 and 554 ms. We could not tell how much of that gap is the slowed cores. Other lab runs, each on 32 cores with under three idle:

| | before, or without the throttle | now |
| --- | --- | --- |
| `five-continents`: share, p99, cores of the busiest node | 0.85, 1,043 ms, 0.39 | 0.82, 595 ms, 0.34 (at 874a16a: 0.89, 550 ms, 0.42) |
| `true-rates`: share, p99 | 0.59, 2,151 ms | 0.68, 851 ms |
| `five-continents --scale 5`: share, p99 | not run | 0.41, 2,365 ms, and the lab itself was late |

## What failed

- **A fixed limit with long turns** made it worse. Without credit for sending ahead, a turn of 8 ms halves the uplink, and the relays' queues set off 7,000 requests for repair a second.
- **More credit alone** moves the queue into the sockets, where datagrams then waited for 600 ms.
- **Throttling a node's own stream** was unfair: among eight, the worst origin fell to 0.44 while all had 0.78. The throttle now spares it, and that became 0.74.
- **Long rounds among few members** are long bursts, which overflowed the link. So the stretch grows with the members.
- **Small savings**, side by side on fifteen nodes each: storing in every third turn 3% (kept), large pages and a slower decay in the allocator 4% more (not kept: they
  would need room in the memory bound), `SCHED_BATCH` with more checking in place nothing.

## Tiny batches (4573e67)

Shares were of bytes, and a batch of 100 bytes costs every member as much to check as one of a megabyte. An origin now also admits only its share of 24,000 batches a second,
which is one core, or of as many for each 2.5 Gbit/s of the narrowest downlink. We considered charging for batches only while some host is short, but the charge would end the shortage and so itself.

A hostile origin can ignore that, and one block of 16 MiB can hold ten seconds of checks, which a small node did on its engine's thread. Runs of over 128 batches now go to threads of their own, at low priority.
Both have tests, and neither was measured in the lab.

## A thousand members

One run, on a machine too slow for it, collapsed in its first seconds, with no idle core and 259,000 requests for repair a second. It settles nothing, except that **this backpressure does not save
a network whose fixed costs alone exceed the machine**. Two changes are therefore reasoned, and not measured:

- The throttle never makes one datagram's fan-out outlast a relay's queue. For a hub among a thousand that is nearly all of its uplink.
- All pairs confirm each checkpoint. At one in five minutes from each origin, a node would handle over 3,000 confirmations a second. At one in twenty minutes it has 800, about as many as among sixty.

## What is left

The aim of 0.2 cores for the busiest node is **missed**, and nothing here lowers the cost on a host that has CPU to spare. Signatures alone take 0.07 to 0.1 at the full rate, and
[no library in Debian is much faster](valid-batches.md#what-it-costs). Fewer blocks and longer rounds would save more, and would be paid for in p99, so only a late host uses them.

The throttle reads only the socket. At `--scale 5` a node checks on threads of its own, which waited for a core for longer than the engine did, and only the downlink budget's slower rule sees that queue.
