# Real rates on an older processor: a cut at the opening, an overrated uplink, and a subscriber that fell behind

## The problem

On fresh 32-core Zen 3 machines, [every target at real rates was missed](threads-follow-the-load.md#the-figures), and some figures looked worse than the first release's.
All lab runs here are shortened, to 3 to 8 s of warm-up and 3 to 6 s scored. A figure is one run. We had three such machines: A was quiet, B lost up to 6 cores to its host, and C up to 2.6.

## Are we behind the first release?

Not in goodput, as far as these runs show. On A, one lab drove both:

| share; p99 in ms | a2d779ac | 659fd0a6, whose readers wait for commits |
| --- | --- | --- |
| `full-rate` | 0.455; 836 | 0.694; 636, and the lab was not valid |
| `five-continents`, while a real-time thread takes 30% of each core in spells of 4 ms | 0.929; 391 | 0.910; 573 |

The second gap is about that of an idle machine. But the scheduler can move a thread away from such a spell, and not from a host's. So we also simulated `five-continents --scale 0.5` with a long wait before every tenth turn.
With mean waits of 10, 25 and 60 ms, the old nodes carried 0.87, 0.79 and 0.54, and the new ones 0.88, 0.78 and 0.54. Their p99s were 596, 988 and 2,830 ms, against 723, 1,559 and 1,987.
We take [the earlier gap](late-hosts-in-the-lab.md) for the 31% more CPU that nodes took then.

## Three causes

**A moment of lateness cut an uplink to a quarter.** Nearly all that `true-rates` lacks is at the member with 10 Gbit/s. This is its trace, on 22 cores of a Zen 5:

| since the load began, s | 0.25 | 0.5 | 0.75 | 1.25 | 2.5 | 3.75 |
| --- | --- | --- | --- | --- | --- | --- |
| its lateness, ms | 0.1 | 20 | 21 | 4 | 3 | 7 |
| its reported use, Gbit/s | 2.4 | 3.8 | 3.5 | 3.1 | 3.1 | 3.4 |
| its own limit, Gbit/s | none | 2.6 | 2.6 | 2.8 | 3.8 | 4.9 |

The limit should begin at about what the node is sending. It began at a second's average from the heartbeat before, which had hardly begun to rise. Now it goes by the bytes of the last heartbeat, if those are more.
The simulator has no stall as a load begins, so it never showed this. We found it last, and **have not timed the gain**; a unit test shows the cut.

**A late host overrated its uplink threefold.** Its estimate may climb although the link is partly unused, since a late pacer loses time. That part was guessed from the longest wait: 0.6 to 0.7, where the pacer had lost under 0.1.
Now the pacer counts what it loses, and at most twice that is excused.

| `true-rates` on C: what is excused | the estimate of 10 Gbit/s | datagrams dropped there |
| --- | --- | --- |
| the guess | 30.5 · 32.6 | 31,566 · 8,947 |
| only the time counted, in ten runs with other switches | 10.0 to 11.7 | 13,023 and 1,628 in two, and none in eight |

The count alone is the cleaner rule, but it made weights count less on very late hosts. For weights of 3 to 1 and waits of 20 ms, seeds 1 to 8 gave 1.5 to 3.3, and five were under 2.
The guess alone gave 0.85 to 6.3, and both together 2.0 to 3.0. Both together were not run in the lab. `HostsThatWaitForACore.ShareByWeight` asks 2.5 of one seed, and so proves less than it seems to.

**Reading ahead stopped at each cached block.** The subscriber's thread then idled a quarter of the time, while it fell further behind. Now any backlog is read ahead.

| `member --link 25000 --in 2500 --out 20000` | read, MB/s | cores | delivery p50; p99, ms |
| --- | --- | --- | --- |
| before, on A and B | 1,704 · 1,706 | 8.3 · 9.1 | 1,946 · 2,132; 3,909 · 3,906 |
| after, on B | 2,188 · 2,215 | 8.2 · 9.4 | 224 · 965; 957 · 2,924 |
| and the reader is woken for eight responses at a time, on C | 2,528 · 2,482 | 8.5 · 9.3 | 84 · 121; 612 · 1,664 |
| and `--subscriptions 2 --tentative` | 2,525 | 7.6 | 11; 47 |

The second run of the first and third rows had ten threads for datagrams. That of the second row read 64 responses ahead, and sent only 10 Gbit/s; the others sent 18.7 to 20.3.
One more run from before, with a single tentative subscription, counted 15,586 violations. That reader names no consumer and fell 3 s behind a retention of 1 s, so we take them for batches that were trimmed unread.

## What a byte costs

Core-seconds for each GB received and sent on, from a profile of `true-rates` on A. "Alone" is a loop on an idle machine.

| step | alone | in the node | could it go? |
| --- | --- | --- | --- |
| decrypting and encrypting | 0.34 | 0.57 | no |
| hashing, the checksum and signatures | 0.35 for the hash | 0.85 | no |
| the kernel's copies for UDP | | 0.44 | only with a network card that takes our pages |
| its copies into the store, and to the subscriber | 0.21 for the second | 0.64 | the first, on a real disk |
| our copies: into a run, into a block, into a train | 0.07 for the first | 0.67 | about 0.25 |
| all else: the protocol, system calls, waking, the node's own stream | | 2.4 | in part |
| **in all** | **1.8** | **5.6** | |

So the passes over the bytes take 3.2 on a full machine, and 2.9 of that must stay. The lab adds 2.6.

| case | measured | cause, and distance from the roofline |
| --- | --- | --- |
| `true-rates` | 0.892 on A; 0.904 · 0.844 on C; p99 501 to 609 ms | the cut above, with 6 to 7 cores idle. 1.9 times those passes |
| `full-rate` | 0.60 to 0.69, and 0.54 with 2.3 cores withheld | the machine is full: 17 cores for the nodes and 11 for the lab. A share of 0.90 would take 36 |
| `five-continents --scale 5` | 0.622; 872 ms | the same: 19 and 7 cores, so 37 for 0.90. [Small trains cost more](small-rates.md) |
| `member` | 2.45 cores on A, 3.07 on B; the target is 1.7 | on B the passes alone take 1.7 |
| at its peak | 7.6 to 8.5 cores, for 7 | the passes take 5.4. Sending to one socket takes 0.39 a GB in the kernel, so one subscription ends at 2.6 GB/s, and has nothing to spare after a pause |

## What each small change gains, and what failed

Variants were drawn at random for each job within a run, and timed on the thread's own clock, so the host's mood cancels. 88d99e9a has the switches, as patches.

| core-seconds a GB, on B | `true-rates` | `full-rate` | |
| --- | --- | --- | --- |
| writing a train, sealing and sending it | 0.967 | 1.031 | |
| sealing each datagram while the next is prefetched | 0.944 | 0.944 | kept |
| joining a block, and all of its check | 0.35; 1.30 | 0.30; 1.05 | |
| with a vector loop | 0.34; 1.28 | 0.30; 1.04 | |
| and prefetching 2 kB ahead | 0.38; 1.33 | 0.34; 1.11 | |
| with stores that pass the cache | 0.25; 1.28 | 0.22; 1.05 | the hash pays it back |
| sending to a subscriber; after touching each page | 0.461; 0.468 | 0.577; 0.590 | |

The copies wait for memory, and no instruction helps. Placing each run at its offset in a stream's buffer would save the join, less what hashing cold bytes costs: 4% of a node. We did not build it, since a liar could make a node hold such buffers.
The lab's subscribers no longer move each message over its frames' headers, which took 0.4 cores in `full-rate`.

On C we tried these in `true-rates`, all with the cut still there: a threshold of 20 or 40 ms, more threads, short time slices, one scheduling group for all nodes, more slack, and reporting the lost time to the plan.
Ten runs gave 0.815 to 0.889, against 0.904 and 0.844 without. Four threads for datagrams waited twice as long as two. On B, with 2 to 6 cores withheld, eight variants gave 0.56 to 0.68.

**Wrong guesses.** We took waits of 50 ms for the scheduler's. Its trace has none over 12 ms for the protocol's threads; one came as the load began, and was remembered for seconds. We read only means of the scored period, and so missed the cut that preceded it.
Why the node stalls as the load begins we did not find out. It starts its threads then.

## Our own AES-GCM, read again

Sealing 1,449 bytes on C, in core-seconds a GB, three times each: ours 0.16 to 0.17, Intel's library 0.27 to 0.28, libgcrypt 0.27 to 0.33, OpenSSL 0.42 to 0.47, Nettle 0.51 to 0.52. So ours stays, until Debian has a library as fast.
A second reading, by a model, found no fault, and no branch or address that depends on a secret. On 20,000 random keys, nonces and sizes up to 64 kB, it agreed with libgcrypt and refused a flipped bit each time, also under ASan and UBSan.
