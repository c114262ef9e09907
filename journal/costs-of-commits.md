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

## A second profile, for 0.7.0

The same method, on fifteen of sixty nodes and 11,636 samples. The machine was very busy, so the nodes were late and took longer turns. A node took about 0.2 cores.

| what | % of the node |
| --- | --- |
| the kernel: sending 5.6, receiving 4.7, the API's sockets 3.9, writing replicas 3.4 | 18 |
| signatures 6.1, SHA-256 4.3, AES-GCM 3.2 | 14 |
| from the opened datagram to the block: frames, splicing, pieces and gaps 15.6, joining 2.9, sessions 4.0 | 22 |
| the multicast's turn: choosing trains, riding votes, heartbeats, timers | 11 |
| trimming's tick 3.7, others' votes, notes and messages 5.7, commits and their records 3.2 | 13 |
| the rest of the API and the stores | 9 |
| all else | 13 |

**The first two rows are a third, which is the roofline of 6 or 7 core-seconds a GB.** To reach 10, the other two thirds would have to shrink to a quarter. No function of ours has over 1.5% of a node.
The largest part is paid for each piece, and in a full network a piece is about one datagram, since [small trains keep the relays' queues equal](pivotal-voters.md).

We guessed that this cost is the wait for memory: a piece lies for a fifth of a second, among sixty processes that share the caches. So we tried to touch fewer cold lines. The variants ran side by side, once, each on every third node.

| | thousandths of a core for each node |
| --- | --- |
| d77fc36a | 171.4 |
| a small node copies a train once, and a block's pieces are fetched ahead | 167.7 |
| and the pieces lie side by side in short arrays, not in a tree (5dcc7b0b) | 167.2 |

The first gain is barely above the noise, and only the fetching stays: the stand-ins of `member` take no spliced trains. The second is none, and was taken out. The part of 440cf5b9 that changed the simulated timing stays out too.

At real rates the bytes dominate. In `member --in 350 --out 4000`, the kernel's sockets and files took 34% of the node, SHA-256 14%, the cipher 10%, our two copies 8%, and the engine 13%.

**So the target of 10 stands behind a trade, and not behind one cause:** fewer pieces and trains need larger ones, which cost delay.
