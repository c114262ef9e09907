# Where the time goes at the true rates

## The problem

`true-rates` has twelve members with uplinks of 1 to 10 Gbit/s. It reached 0.86 of the optimum where the flow simulator reaches 0.955, and
`full-rate` reached 0.80 on 6 cores a node. The aims were 0.93, a p99 under 450 ms, and 3.5 cores. **We did not reach them.** A byte now costs
7 to 16% less CPU, though it is checked more, and the faults of design that we found are mended. What remains is mostly the price of moving bytes through memory.

Every figure is from a single run, shortened to 6 to 14 s of warm-up and 6 to 8 s scored. We had no quiet machine. One was a Xeon with 32
virtual cores, where other work took about five cores and shared the rest's hyperthreads. Two were fresh EPYC machines with 32 virtual cores, and
the second's host kept them waiting for about four cores. So compare only within a table. Times for each thread are from
`/proc/PID/task/*/schedstat`, and those for each function from `perf record -a -e cpu-clock`.

## The profile

On the Xeon, `true-rates` carried 2.5 GB/s of the 3.5 that its uplinks hold, and took 26.8 cores: **10.7 core-seconds for each GB on the wire**.

| threads | cores | mostly |
| --- | --- | --- |
| verifying | 4.3 | SHA-256, four fifths of it |
| the engines | 3.3 | copying early pieces of blocks twice; building trains |
| opening | 3.3 | the kernel's copy, AES, waiting for stores into a cold buffer, and 38,000 wake-ups a second |
| sealing | 2.2 | AES, and the kernel clearing and filling pages |
| the API | 2.3 | the kernel clearing and filling pages for TCP |
| the stores | 2.5 | the kernel clearing new pages; the checksum; the copy |
| the emulator | 4.3 | two copies, and 36,000 wake-ups a second |
| the lab's clients | 4.4 | a copy, checking, signing |

Apart from the hash, nothing stands out. A byte is copied or read about ten times between one node's socket and the check in the next one's subscriber,
and each pass over memory that is not in the core's own cache cost 0.2 to 0.3 cores for each GB/s. The whole rate would have needed 37 cores.

The loss falls on one member. The 1 Gbit/s uplinks were 0.93 to 0.99 full, while the 10 Gbit/s one, which is 36% of all capacity, was about
0.6 full. Its estimate of the link was right and its relay's queue was long: its engine woke later than its 4 ms of credit covered.
[A late host](host-backpressure.md) now gets more slack, and reports what it cannot use.

## What we changed

| change | why | measured |
| --- | --- | --- |
| A batch's digest covers the SHA-256 of each 4 KiB of the payload (6c744e7). | With AVX-512, `intel-ipsec-mb` hashes sixteen leaves side by side. | 3.1 GB/s against 1.55 on the Xeon |
| Datagrams are opened in place, a thread reads once a millisecond (0e3a9f0), and a second joins only when the first finds a backlog (639ebef). | There is no second buffer to miss the cache on. | 1.32 core-seconds a GB and 38,000 wake-ups a second; now 0.77 and 12,000 |
| Early pieces go to their block on the thread that hashes it (8863425). | That thread must read them anyway. | not measured apart |
| Each peer belongs to one sealing thread, and an uplink under 2.5 Gbit/s has none (639ebef). | Before, threads sealed side by side but took turns to send, so the kernel's half of the work was serial, with a wake-up between turns. | not measured apart |
| A segment that was a spare keeps its size (a1ae981). | Sizes were powers of two that followed the store's. A store near 2 GiB cut its spares in half and grew them again. | clearing pages: 2.8 cores before, 0.3 after, in runs that also differ in the next change |
| The lab frees its warm memory as the whole machine uses memory up (c3aabc3). | The page cache could take the pages that were meant for the stores. | alone, the replicas' threads went from 3.2 cores to 2.9 |
| The lab checks a payload on the thread that read it, unless that runs late (08f1d1c). | The bytes are still in its cache. | 1.76 core-seconds a GB; now 1.35 |

On the second EPYC, in turn:

| | c2a3ccd | 2465ed8 |
| --- | --- | --- |
| `true-rates`: share | 0.56 · 0.55 | 0.65 |
| its p99 | 757 · 932 ms | **1,135 ms** |
| its core-seconds a GB | 11.4 · 11.5 | 10.6 |
| `full-rate`: share, p99; the lab was not valid in either | 0.33, 2,586 ms | 0.41, 792 ms |
| its cores a node | 4.6 | 4.6 |

The later commit also checks every producer's signature, which is 0.8 cores in `true-rates`, and has the new backpressure. On the Xeon, `true-rates`
went from 10.7 core-seconds a GB to 9.0, and from a share of 0.68 to 0.73, with under two cores idle. One run at c4d9c33 gave 0.70 and 717 ms.

**`full-rate` on the Xeon got no better, and perhaps worse.** With only the first changes, and the lab not valid, it gave 0.60. At c4d9c33 it gave 0.47, 0.35
and (after only 4 s of warm-up) 0.26, with a p99 of 0.6 to 5.2 s and five cores idle. The engine's thread was the busiest, at 0.6 to 0.8 of a core, and cost 1.0 to 1.3
core-seconds a GB where it had cost 0.86. In the first of these runs the plan allowed each origin half its rate, although the links' estimates were right.
We suspect a circle, but have not shown it: the throttle narrows one node, the others then relay, relayed pieces arrive out of order, and the engine must copy those itself.
The throttle also tolerates only 7 ms from the socket to the engine, which may be too little where a datagram crosses two threads.

### Why leaves

Sixteen whole batches side by side would need no new digest. But a block at these rates has about two, of very different lengths, and
the library refuses a message of 64 KiB or more. Leaves of 2 to 16 KiB were equally fast, and 4 KiB lets a batch of 36 KiB gain. Any language
computes the digest in three lines with its standard library. Debian 12 has no library for BLAKE3.

Without AVX-512 the library is slower than OpenSSL (1.2 GB/s), so there, and for up to eight leaves, OpenSSL hashes them one by one. That costs
up to a tenth **more** than one hash of the whole (eca908b). On the EPYC machines we saw no gain from the leaves.

## Links that are not declared

Memory and threads followed the declared links, and the default declares none. Such a node had 192 MB and no threads, whatever its links.
Giving every node the means for 10 Gbit/s would fill a slow node's cache with hundreds of megabytes, and a network device's speed says nothing of the
line behind it. So the budget now [follows the traffic](../docs/configuration.md#defaults-that-follow-the-links) (639ebef). Two undeclared nodes 300 ms
apart carried all of 300 MB/s with a p99 of 175 ms, and the larger grew to 435 MB.

## A real disk

Two nodes, 690 MB/s from one to the other, and the receiver's replicas on ext4, on a virtual disk that writes 780 MB/s. The lab has no option for that:
`--program` named a script that changed the one configuration. With trimming and syncs, 20 s gave 0.999 of the offer and a p99 of 236 ms. Two earlier
runs gave 0.63 and 0.65, because the lab's recorder of writes was copying all that the node overwrote.

We added a third member and killed it for 2 s. There was no violation, but it took **33 s to catch up**, and meanwhile the others fell to as little as a fifth of their
rate, with a p99 of 1.4 s. The machine had two cores idle. We did not find out whether the disk had a part in that, and did not run for five minutes.

## What did not help

These were switches in an uncommitted build, in `true-rates`.

| | result |
| --- | --- |
| The engine's thread opens and seals, but for the largest uplink. | 1.2 cores fewer, but the same share (0.78 against 0.79) and a p99 of 1,024 ms against 444. |
| Separate cores for the lab and the nodes, as in `full-rate`. | 0.79 either way. |
| A short scheduler slice for the packets' threads, and `SCHED_BATCH` for the others. | 0.61 against 0.66. |
| Three threads that verify instead of eight, and not niced. | 0.62 against 0.66. |
| An emulator's beat of 0.5 ms. | 0.5 cores fewer, and 0.66 against 0.65. We kept the finer beat. |
| The lab always checks on the reading thread. | All four such runs, which also had fewer emulator threads, were invalid. |

## Wrong guesses

- **That the sealing threads' queue passed for a queue on the link.** A trace showed the estimate at the link's rate throughout.
- **That other work at idle priority leaves the lab alone.** With automatic groups, the scheduler applies priorities only within a session, and each node is
  a session. The nodes waited three times as long as they ran. It also means that the 10 Gbit/s member, which needs the most CPU, gets no more than the others.

## What is left

- **CPU.** At 9 core-seconds a GB, `true-rates` needs 31 cores, a third of them for the lab. `full-rate` needs more still: its nodes took 4.6 to 5.5 cores each at shares of 0.4 to 0.6.
- **Passes that could go**, each worth 1 to 3% of the total: the first copy of an early piece, if a stream had one buffer by offset; the copy into
  trains, if sealing gathered; the checksum's read, if the hashing thread took it.
- **Passes that cannot**, without privileges or another API: the kernel's copies for UDP, for the store and for gRPC, and its clearing of each page first.
- **Sixty peers at full rate** remains unmeasured.
