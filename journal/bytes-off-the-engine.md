# Taking the bytes off the engine's thread

## The problem

A member should take in 2.5 GB/s and send 20 Gbit/s on seven cores. At `58899ff9` it stopped at 1.4 GB/s and 13 Gbit/s, with 22 cores idle, because the engine's one thread was full.
Of its 0.94 cores, copying took 0.23, waking other threads 0.17, the allocator 0.10, and parsing and counting single datagrams about 0.13.

That thread now needs half a core for the whole rate. **But the work has moved more than it has shrunk, and most targets are missed on the weaker of our two machines.**

Both are virtual AMD EPYCs with 32 cores. The *development* machine's speed wanders: the same hashing took 0.45 and 0.53 cores in consecutive runs. On the *fresh* one it took 0.80.
All lab runs are shortened, and those on the development machine are single, with `perf record` running.

## The roofline

Core-seconds for each GB, on the development machine. "Alone" is a loop on one core, with datagrams of 1,449 bytes and a gigabyte of memory. "In the node" is from a profile at 2.5 GB/s.

| step | alone | in the node |
| --- | --- | --- |
| the kernel's receiving and sending, in trains | [0.19](several-sockets.md) | 0.39, with the loopback's delivery |
| decrypting; encrypting | 0.11; 0.11 | 0.19; 0.26 |
| copying into a run's buffer, and into a train | 0.03 | 0.06 |
| joining a block and hashing it | 0.28 | 0.46 |
| storing in memory; serving one subscriber | not measured | 0.23; 0.31 |
| all else: the engine, waking, allocating, parsing, signatures | | 1.1 |
| **a GB in, stored and read, and one out** | **1.3**, with storing and serving as in the node | **3.0** |

On the fresh machine the whole is 4.3. So the node is 2.3 times its roofline, and the same instructions take about twice as long in it as alone. We take that for shared hyperthreads and cold caches, but these machines have no counters to show it.

## The design

The engine still decides everything, about ranges. Other threads touch the bytes.

- **In, by peer.** A shard opens its peers' datagrams in place. Its `Splicer` joins those that are authentic and fresh into *runs*, each in a buffer of its own size. The engine gets one `Burst` for a train.
- **In, by origin.** `Inflow` keeps the runs without reading them. A whole block is `LazyBytes`: the thread that hashes it joins it first. Nothing is ever written over, so neither a forgery nor a liar's copy can spoil bytes that are held.
- **Out.** `TrainBuilder` works out by arithmetic where a run's datagrams fall. The shard that seals the train writes it, once for all its peers.
- **Small nodes and the simulators** step the same splicer inside `Multicast::on_datagram`.

The wire is unchanged, and the kernel still steers by the sender alone. So an observer learns nothing new.

## What each change gains

`member`, on the development machine. The rows also differ in the machine's speed, for which hashing is the yardstick. The first had dearer signatures besides.

| | engine | opening and sealing | hashing | delivery p99, ms |
| --- | --- | --- | --- | --- |
| `58899ff9` | 0.59 | 1.47 | 0.71 | 26 |
| lazy trains (5bea25d5) and splicing on the shards (224e2033) | 0.26 | 0.99 | 0.45 | 11, mostly by syncing sooner |
| one thread a shard for both directions (ac16d704) | 0.25 | 1.06 | 0.53 | 11 |

The first two changes were not timed apart. Together they took the engine's copying from 0.110 cores to 0.007. The third took its waking from 0.091 to 0.040.

| change | by itself |
| --- | --- |
| recycling the runs' buffers (3496414c) | the allocator: 0.44 cores at 2.5 GB/s; now 0.20 |
| sending each train as soon as it is sealed (c9a0d77e) | 3.8% of the shards' CPU |
| reading two trains at a time, not 32 (c9a0d77e) | 3.4%; both together 6.6% |
| prefetching while a train is written (55ccc4f0) | from cold memory, alone: 0.13 core-seconds a GB; now 0.07 |
| one entry in a fast relay's queue for a train (bc363684) | not timed. Copying, packing and queueing had been about 0.25 of the engines' 1.36 cores in `full-rate` |
| a train that came whole goes straight to its buffer | alone, with decrypting: 0.14 core-seconds a GB. Gathering it first costs 0.21 if that room is cold, as the profile of `true-rates` suggests, and 0.11 to 0.15 if not. It came after the lab's runs |

The two percentages come from one run in which the shards changed variant every 13 ms, so the machine's wandering cancels.

## Why `true-rates` leaves cores idle

The uplinks of 1 Gbit/s are always full. Those of 10 and 5 are not, although their estimates are right and their relays have queues. A trace shows the planned optimum at 215 to 270 MB/s in place of 305:
those nodes [report less than they have](one-host-controller.md), because they are late. Their threads wait for a core although others are idle, and the lab's real-time threads take any core at once.

The threshold was also lower than documented. It falls from 20 ms to 5 "once rounds have grown fully", but the code lowered it among twelve members too, whose rounds never grow. f84724b4 mends that.
In the flow simulator, with `--scale 0.05`, 8 s of warm-up and 10 s scored:

| `--crowded`, ms | seeds | share before | after | p99 before, ms | after |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 to 4 | 0.90, 0.73, 0.73, 0.94 | 0.94, 0.94, 0.94, 0.94 | 314 to 346 | 330 to 345 |
| 4 | 2 to 4 | 0.94, 0.60, 0.55 | 0.94, 0.94, 0.93 | 355 to 696 | 354 to 421 |
| 5 | 1 to 4 | 0.89, 0.91, 0.94, 0.92 | 0.91, 0.91, 0.92, 0.92 | 366 to 461 | 460 to 496 |
| 8 | 1 | 0.69 | 0.67 | 700 | 684 |

**The lab has not confirmed this gain**, as the next table shows, and its p99 there is worse. So we [took it back](late-hosts-in-the-lab.md).

## The figures

The fresh machine; `a2d779ac` and `f84724b4` in turn, three runs each, with no violation. For `member` each commit ran its own lab, and the newer one adds votes and a stream of the node's own.

    tallyrun-lab member --warmup 3 --measure 5
    tallyrun-lab member --warmup 4 --measure 5 --link 25000 --in 2500 --out 20000
    tallyrun-lab member --warmup 2 --measure 4 --link 12000 --in 1250 --coalesced 1
    tallyrun-lab run scenarios/true-rates.toml --warmup 8 --measure 15
    tallyrun-lab run scenarios/full-rate.toml --warmup 4 --measure 8

| `member` | read, MB/s | out, Gbit/s | cores | the engine's | delivery p99, ms | |
| --- | --- | --- | --- | --- | --- | --- |
| `a2d779ac` | 691 | 10.0 | 2.93, 2.97, 2.74 | 0.35, 0.34, 0.32 | 24, 24, 23 | |
| as it is | 691 | 10.0 | 3.06, 3.04, 3.07 | 0.22, 0.21, 0.21 | 12, 13, 12 | **missed**: 1.9 cores, 10 ms |
| at its peak | 1,368, 1,459, 1,135 | 20.0, 19.9, 19.9 | 10.7, 10.3, 11.1 | 0.46, 0.44, 0.50 | 6,046, 4,730, 6,431 | **missed**: 7 cores, 25 ms |
| single datagrams | 1,245, 1,244, 1,224 | 10.0, 10.0, 9.9 | 5.6, 5.5, 5.8 | 0.26, 0.26, 0.31 | 17, 17, 24 | met |

| | share | worst origin | p99, ms | nodes' cores | idle | |
| --- | --- | --- | --- | --- | --- | --- |
| `true-rates`, `a2d779ac` | 0.78, 0.72, 0.83 | 0.73, 0.66, 0.78 | 363, 384, 348 | 17.1, 15.6, 16.9 | 7.0, 9.2, 7.5 | |
| `true-rates` | 0.75, 0.84, 0.70 | 0.67, 0.76, 0.63 | **660, 676, 561** | 17.6, 18.3, 17.5 | 5.7, 5.1, 5.1 | **missed** |
| `full-rate` | 0.45, 0.50, 0.50 | 0.44, 0.50, 0.47 | 4,454, 3,757, 3,278 | 18.3, 18.5, 18.1 | 3.6, 3.3, 2.6 | **missed**; the lab was not valid |

In `true-rates` the newer nodes' uplinks dropped 3,400 to 30,400 datagrams, and the older ones' at most 283. `58899ff9` dropped 5,000 in its one run. We guess that a late node's credit, its shards' queues and a late emulator together overfill the link's 50 ms.

The development machine did better:

| | |
| --- | --- |
| `member`, ac16d704 | 2.3 cores; 11 ms |
| at its peak, ac16d704 | all 2.5 GB/s and 20 Gbit/s, on 7.5 cores; p50 16 ms, p99 412. In a second run, with 1.8 cores stolen, the subscriber read only 1,840 MB/s |
| `full-rate`, c9a0d77e | 0.908; worst origin 0.898; 369 ms; 14.5 cores |
| `true-rates`, `58899ff9` | 0.946; 0.889; 389 ms; 4.4 core-seconds a GB |
| `true-rates` on 20 cores, bc363684 | 0.913; 0.857; 358 ms; 3.7 core-seconds a GB |

**At the peak the limit is now the one subscription.** The node still verifies, stores and relays at the full rate. One thread needs 0.8 of a core to send 2.5 GB/s over TCP on the development machine, and once the subscriber is behind the cache it is slower still.

## What did not help, and wrong guesses

- **Decrypting straight into the block** was not built. A piece mostly arrives before its block's length, so chunks would have to name their block, and shards would share buffers that a liar can make them allocate.
  Alone, joining and hashing cost 0.278, and hashing a cold block 0.269: the copy is the prefetch. In the node the copy is 0.09 of 3.0, so that is the most to be gained. So a byte is copied twice after it is decrypted, and three times if it came singly.
- **Prefetching the next datagram** while opening or sealing: 0.6% and 0.3%, which is noise.
- **A stall at reading the seal's header** took 0.16 cores. We rewrote the code, and the stall moved to the next narrow store. The core is waiting for the last datagram's copy.
- **That the gain of the first table was ours.** From 3.4 cores to 2.1 looked like the target. Most of it was the machine's mood, as the fresh machine showed.

## What is left

- The shards take 1.6 cores of `member`'s 3.1 on the fresh machine, where opening and sealing took 1.3 to 1.4. We have no profile from there.
- A shard wakes each millisecond however little it carries, for about 0.02 cores. A node with a wide downlink and a modest load could do with fewer.
- An origin still keeps an entry for each datagram of its first hops (`origin/send_window`), and a relay counts their numbers one by one.
