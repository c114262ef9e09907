# Why 0.5.0 took more CPU, and where the rest goes

## The problem

In `five-continents` a node of 0.5.0 took a sixth more CPU than one of 0.3.0, and [nobody had traced it](figures-of-0.5.0.md). The target is 10 core-seconds a GB.

## The profile

`perf` with unwound stacks, on six of sixty nodes of 92be697e, after 20 s. The machine was a busy virtual Xeon with 32 cores. A node took 0.215 cores for 12.9 MB/s, a quarter of it in the kernel.
Its threads were switched in 1,060 times a second: the engine 415, the API 390, the commit record 120, the stores 135. It had 117 page faults a second.

| paid for each | what | % of the node |
| --- | --- | --- |
| byte | SHA-256 4.1, writing replicas 3.7, the subscriber's socket 3.1, AES-GCM 2.5, joining blocks 2.2, checksums 0.3 | 16 |
| train | sending 6.1, receiving and opening 7.1, splicing and reassembly 10.2, choosing trains 1.1 | 25 |
| batch and block | signatures 5.3, taking and indexing 8.2, the rest of the API 7.9, the origin log 2.0 | 23 |
| vote | reading 3.4, writing 3.6 | 7 |
| commit | encoding **the commit record** 3.8, writing it 5.5, the mark 0.6 | 10 |
| heartbeat | **trimming** 3.1, checkpoints and messages 2.0 | 5 |
| turn, and the rest | | 14 |

The two in bold grow with the members: every record held all streams, and every heartbeat counts all voters' floors of all streams. We did not profile 0.3.0, so these two are suspects for the rise, and no proof.

**The lab's own part** was about 5%. Its library resolved the path of each file that the node opened, and the commit record opened two for every write. About 1% is left. The kernel's time for sending also includes the emulator's devices, which we did not separate.

## What we tried

Variants ran side by side in one run, each on every fifth node. Each row includes those in bold above it.

| thousandths of a core for each node | first run | second run |
| --- | --- | --- |
| 92be697e | 249 | 227 |
| **only changed points are encoded; the record's files stay open; a round is spliced from its first datagram, and copied once** | 226 | 204 |
| jemalloc linked statically | 222 | |
| the program's code in huge pages | 225 | |
| the whole heap in huge pages | 222 | |
| **messages are written without reflection; a subscriber's thread sleeps through its linger; resident memory is read less often while there is room** | | 199 |
| the whole heap in huge pages | | 200 |
| larger caches in the allocator | | 196 |

The splicing and the single copy (440cf5b9) are taken back, and were not timed alone. That commit moved `HostsThatWaitForACore.ShareByWeight` to 2.491, under its bound of 2.5. The test [passes by its seed](time-to-commit.md), so the real fault is that crowded hosts share by 2.5 and not 3.

The rows that are not in bold are within the noise, and were only flags and environment variables. Keeping each peer's expanded key was not built: expanding is 0.7% of a node, and loading it from memory would cost about as much.

With 400 members and the load of `thousand`, the first bold row took the mean node from 53 to 39 thousandths. Those groups may have had unequal numbers of hubs.

At full length, one run each on the same busy machine, with a quicker way to add a producer's number too:

| | share | p50; p99, ms | core-seconds a GB |
| --- | --- | --- | --- |
| 92be697e | 0.928 | 406; 506 | 18.4 |
| these changes | 0.927 | 409; 517 | 16.5 |

Three pairs on a machine of its own, from which 5 to 15 cores were stolen, gave 36.8 · 22.5 · 20.3 and 23.4 · 21.5 · 18.7. Five of those runs were not valid, and their p99 ran from 634 to 6,897 ms, the worst with these changes.

Last, trimming was made to look at fewer checkpoints and to count the voters once a tick. Side by side, 92be697e took 237 thousandths, the second bold row 209, and all changes 207.
So the last three show **no gain that we can measure** among sixty, though other work on trimming had come in between. Counting the voters grew with the members squared.

## Wrong guesses

- We expected wake-ups to lead. Sleeping and waking are about 5%. What a wake-up really costs is cold caches, and that is spread over every function.
- Sparing the subscriber's timer raised the engine's switches from 490 to 675 a second. The engine woke that thread while it held the lock that the thread needs first. It now lets go before. In a later run the engine had 364 switches before all this, 486 with the lock held, and 438 without.
- Fields written in the order of their declarations are valid protobuf, but other bytes than before. A test's fingerprint caught that, so they are sorted by tag.

## What is left

**The target is missed.** Bytes and signatures alone are a fifth, and trains a quarter. Fewer trains need longer rounds, which cost latency. `thousand` and `--scale 5` were not run.
