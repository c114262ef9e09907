# True rates: fewer threads, a cheaper byte, and a host that does not throttle itself

## The problem

`true-rates` carried 0.72 to 0.76 of its optimum, where 0.93 is the target, with six to nine cores idle. The member with 10 Gbit/s used half of its uplink.

We had two virtual AMD EPYCs with 32 cores. The *development* machine is a Zen 5. The *fresh* ones are Zen 3, which has no AVX-512; nobody had profiled there before.
Unless a table says otherwise, a figure is one run, with 6 to 8 s of warm-up and 8 s scored.

## The causes

A trace of the scheduler and a profile showed four.

1. **Threads woke for nothing.** Each node ran four for its declared downlink, which was a quarter full: 50,000 turns on a core a second. They ran for 5 cores and waited for 10, more behind each other than behind anything else.
2. **The host's limit answered noise.** A waking thread waited 0.06 ms at the median, 1.7 at p99, and 8 at most. But the lateness is the *longest* wait in a tenth of a second, and among twelve members 5 ms of that could cut an uplink.
3. **A fast link sent too far ahead.** Turn and slack together may be 21 ms. A slow link's turn grows to 12, but a fast link's stays at 1, so it got 20 ms of slack. The buffer must hold that twice, as a standing queue and as a burst, beside the 8 ms that the estimate tolerates.
   That fits the drops and delay for which [a higher threshold was taken back](late-hosts-in-the-lab.md).
4. **Without AVX-512, the libraries were at half speed.** The cipher took one block at a time, and the hash one leaf. Together they were nearly half of a member's CPU.

On the fresh machine the limit had only hidden a shortage. Without it, the nodes and the lab filled the machine at a share of 0.85, and waits tripled.

## The roofline

Core-seconds a GB on the fresh machine, in loops on one thread and on 28 at once. The second is what a full machine pays.

| step | before: 1; 28 | now: 1; 28 | |
| --- | --- | --- | --- |
| sealing a datagram of 1,449 bytes | 0.40; 0.49 | 0.17; 0.30 | our own GCM with vector AES (14a54ed2). Opening takes 0.17; 0.22 |
| hashing leaves | 0.66; 0.65 | 0.35; 0.56 | two at a time with the SHA instructions (88588aa5, 3653425a) |
| copying a train to a cold buffer | 0.10; 0.40 | 0.07; 0.19 | stores that pass the cache (6f337447) |
| sending to a subscriber from cold memory | 0.21 to 0.28 | the same | |

The profile adds about 0.8 for the kernel's other copies, joining, the checksum and signatures. So a GB in and one out need **1.8 core-seconds on an idle Zen 3, and 2.3 on a full one**, before any protocol or waking.

We would rather not own a cipher. But no library of Debian 12 that we use has vector AES without AVX-512. Ours is 200 lines with no secret branch or address, runs only on such processors, and is tested against OpenSSL at every size of a datagram.

## What each change gains

| change | case, on a fresh machine | without | with |
| --- | --- | --- | --- |
| threads follow the load (f1897093; a first version, with the bounded queue) | `true-rates`: share; nodes' cores | 0.784; 17.8 | 0.793; 16.8 |
| our own GCM | `member`: cores for datagrams | 1.21 | 0.94 to 1.18 in five runs |
| passing the cache | `true-rates`; `member` | no difference beyond the noise | |
| two leaves at a time | not timed by itself in a node | | |
| a send queue of 5 ms at most (f1897093) | `true-rates` with no limit: datagrams dropped | 4,002 | 933 and 3,866 |

**Threads.** The sockets still follow the declared link. The threads follow the CPU that they take, at half a core each, and double while a backlog lasts. Under a light load there are none, and the engine reads the sockets itself.

**The host's rules**, as switches in one build. Subscribers read committed blocks, and the hash was still slow. Runs in which the host withheld over 1.5 cores are left out: 0.54 with 1,152 ms at a threshold of 10, and 0.82 with 827 ms at 20.

| threshold, ms | slack at most, ms | | share | worst origin | p99, ms | dropped |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 20 | as released | 0.73 | 0.69 | 497 | 0 |
| 20 | 20 | | 0.82 · 0.83 | 0.77 · 0.78 | 739 · 668 | 309 · 0 |
| 20 | 20 | slack for all the lateness, not half | 0.86 | 0.79 | 855 | 3,094 |
| 20 | 20 | it reports the time that its pacer lost | 0.85 | 0.79 | 791 | 329 |
| 10 | 20 | the same | 0.87 | 0.84 | 609 | 1,032 |
| **14** | **6** | | **0.88** | **0.84** | **529** | **0** |

We chose 13 and 9 (cc13e7ef), which are the nearest values that leave slow links, and networks of sixty, as they were.

## What failed, and wrong guesses

062ae4ee has the code of the pacer's report, the prefetching and the early waking.

- **That the send queue caused the drops.** Bounding it by time did not end them. We kept the bound, since a late thread could still send 120 ms in one burst.
- **Limiting output only for a true backlog,** as the intake is. It is the cleaner rule, but a full machine then queues in every thread: 0.81 to 0.86, with a p99 of 602 to 1,147 ms before any vote.
- **Letting the library choose its hash.** On Zen 5 its AVX2 table uses the SHA instructions. On Zen 3 it does not, and our "gain" cost 0.71 against OpenSSL's 0.66.
- **Adding a thread whenever one was busy for 50 ms.** On a full machine that kept nearly all of them.
- **Turns of 3 ms** saved 0.3 cores, and gained no share.
- **Waking the engine for every finished job** took `member`'s p99 from 14 to 17 ms down to 10.7, for 0.2 cores. We need the CPU more.
- **Prefetching a response** before the kernel copies it: 0.28 to 0.34 core-seconds a GB, against 0.21 to 0.28.
- **Lending pages to a subscriber** with `vmsplice` takes 0.09 to 0.11, and should let one subscription carry 2.5 GB/s. We did not build it. A local reader can keep such pages, and read whatever the node puts there later.
  It would need a heap that holds only blocks, and proof that the reader has read each one.

## The figures

No run had a violation, but for one of `member` whose stand-ins never let a named consumer begin (mended in 3b2bd4bf). On the development machine, `true-rates --warmup 7 --measure 8`, with 4503cb5d and a threshold of 20 ms:

| | share | worst origin | p99, ms | nodes' cores | idle |
| --- | --- | --- | --- | --- | --- |
| 141f985d, read before the votes, with 2.7 cores withheld | 0.814 | 0.779 | 401 | 14.5 | 9.5 |
| committed | 0.939 | 0.924 | 503 | 14.9 | 11.3 |
| and a tentative subscriber too | 0.950 | 0.938 | 463 | 16.5 | 7.7 |
| committed, on 24 cores | 0.938 | 0.921 | 524 | 14.2 | 4.0 |

The final threshold and slack were not timed there.

**The final build was not timed on a fresh machine either.** These single runs are from before the hash was mended, and two lost cores to the host.

| case, on a fresh machine | measured | target |
| --- | --- | --- |
| `true-rates` on 24 cores, three variants | 0.73; 556 to 735 ms | 0.93; 600 ms |
| `full-rate`, with 4.5 cores withheld; the lab was not valid | 0.61; 1,144 ms | 0.90; 600 ms |
| `member --tentative`, three variants of the hash and the copy | 2.2 to 2.6 cores; 14 to 17 ms | 1.9 cores; 10 ms |
| at its peak, one subscription | 1,711 MB/s read; 9.0 cores; 4.4 s | 2,500; 7 cores; 25 ms |
| with `--subscriptions 3`, and 2.1 cores withheld | all of it, and 20 Gbit/s out; 9.7 cores; 105 ms | |

All are missed. `true-rates` takes 5.8 core-seconds a GB there, which is 2.5 times the roofline, and the lab takes eight cores besides. The peak is 1.7 times its roofline of 5.8 cores.
`member`'s p99 had been 12 ms in runs with a longer warm-up. We have not ruled out that fewer threads cost the difference.
