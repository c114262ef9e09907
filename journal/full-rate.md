# Ten gigabits a node

## The problem

`full-rate` asks three nodes on one machine to send and take in 10 Gbit/s each, at 0.90 of the optimum with a p99 under 600 ms. Headers leave
0.958, so the links must be busy 94% of the time. We began at 0.36, with idle cores. There was no one bottleneck, but a row of them.

All figures are from single runs, most of them shortened, on a virtual machine with 32 cores that other work shared. The same build cost up
to 40% more CPU a byte from one minute to the next, so the shares below show the order of events and little more.
[The benchmarks](earlier-benchmarks.md#one-node-at-full-rate) have the final runs.

## First, too much work

A profile at about half the rate showed 23 cores in use, nodes and lab together. The whole rate would have needed some 40.

| cost | change | effect, for one node |
| --- | --- | --- |
| OpenSSL spent as much on each call as on its bytes. | [Vector AES](sealing-datagrams.md) (942b176) | 0.95 cores at about half the rate; now 0.35 at the whole |
| The kernel allocated, cleared, charged and freed every page of the stores. | Trimmed segments are written over (89f480a), and trimming follows a fast stream each second (b6804e9). | Removing files took 0.37 cores, and now under 0.1. |
| The engine's one thread copied each received byte three times. | Bytes go straight to their place in the block (776daed). Then even that copy went to the thread that hashes the block (1ac2a0f). | The engine fell from 0.65-0.85 of a core to 0.45-0.6. |
| The lab copied each payload twice on its way out and twice on its way in. | It builds and parses messages in place (185d8be). | It checks what it checked before. |

Writing over a segment needed no new format: every checksum already covered the segment's number. The order matters, though. A spare is
renamed and the directory synced before the first new byte, or a power loss could leave new bytes under an old name.

## Then, waiting

| we saw | the cause | change | share |
| --- | --- | --- | --- |
| Each origin stuck at 400 MB/s, with no thread busy. | With its probing off, gRPC keeps the *connection's* window small, whatever the stream's is. | Probing is on (6bd886d). | from 0.63 **down** to 0.28: now the load arrived |
| The engine stopped for 40 to 190 ms inside a copy. | The machine gives free memory back to its host. Touching it again ran at 500 MB/s, against 4,000 when warm. | A fast node takes 60% of its memory at the start and keeps it (ecb7b14). The lab touches its stores' memory first. | 0.62 |
| Threads waited a fifth of the time for a core, with five cores idle. | The lab's real-time threads take the core that they last had, whoever is on it. | Lab and nodes get separate cores. | waits under 2% in the next run |
| The links were full, but subscribers fell behind at about 1.1 GB/s. | This kernel's default is BBR, which paces even loopback. And once behind the cache, one thread had to read and send. | Reno on loopback; other threads read ahead (6bd886d). | 0.73 |
| One stall of 280 ms, and the network never recovered. | The socket overflowed. The node that was behind asked the others to slow down, and was then *given* their uplinks: 1,050 MB/s of its own. | It keeps its usual share (ee45cad), and the socket holds 150 ms. | 0.93 |
| Uplinks measured 8% low for seconds. | A stall of 10 to 20 ms looks like a slower link while the queue rises. | What passed while it fell is believed (262a61c). | not measured apart |
| After a stall of the whole machine, a third of the rate for two seconds. | Each node took its disk for slow, and recovered by steps. | The first time, the limit is lifted at once (04a66b3). | not measured apart |

Two of these are the lab's doing, and make its machine more like three real ones: separate cores, and stores whose memory is warm and
has large pages (0d3cc73; the replicas' thread fell from about 0.6 of a core to 0.4). A node on `/dev/shm` in such a virtual machine, without the
lab, would still stall while its stores grow.

## Small batches

gRPC's window held these back too. With it fixed, the lab's one signing thread was the limit, at 42,000 a second. With three, and
eight threads that verify in the node, all 60,000 that `lab/one-origin-small.toml` offers are saved. That takes 5.3 cores, of which 4.7 check
signatures. Checking many at once would about halve that, but libsodium cannot.

## Wrong guesses

- **Huge pages for the whole heap** did not help (0.23): each first touch then waits for 2 MB from the host. They help only when touched in advance.
- **Prefetching** in the engine's and the openers' loops moved the time from one line to another. We took it out.
- **Reading a backlog for only a millisecond at a time**, so that sending goes on, overflowed the socket. The parts now grow with its age.
- **The socket's overflow was not the first cause**, as we had thought: the first runs lost no datagram at all.

## The machine was not all of it

We blamed the runs near 0.6 on the machine's slow minutes. But the flow simulator, which has no machine, does the same: at `65e1863`, seeds 1 to 4
give 0.955, 0.733, 0.592 and 0.957. With `--scale 0.05` a run takes seconds, and 12 of seeds 1 to 40 have a p99 over 600 ms. Seed 5 is a clear case.

With three members, every uplink and every downlink is full at once, so one loss leaves nothing to catch up with. Two things then keep it going.

- **A cycle of 3.5 s.** The member that is behind has asked for all that it lacks, and invites the live streams back. They meet the repairs
  that are still coming, its downlink drops 15%, and it is behind again.
- **The only two witnesses are both behind**, and their downlinks' queues pass for the sender's uplink, which is then believed to be half its size.

| tried, at `--scale 0.05` | p99 over 600 ms | worst share |
| --- | --- | --- |
| as it is | 12 of 40 | 0.545 |
| repairs leave room for the streams that were invited (5d5fc1f) | 7 of 40 | 0.781 |
| and the uplink is not judged while either witness is in trouble | 9 of 52 | 0.840 |
| the first, with repairs up to 80% of the downlink instead of 95% | 19 of 52 | 0.660 |

At full scale the first left seeds 2 and 3 at 0.737 and 0.607, with a worse p99, so we took it out again. The other two were switches in an
uncommitted build. Gentler repairs are plainly the wrong way. [A finer trace](sharing-a-downlink.md) later found what was missing.

## The dip, and the lab's cores

**The dip ten seconds in was cold memory.** The stores grow for ten seconds before their first trim, to 41-51 GB, and the lab had warmed 34. The profile
of that second shows the kernel clearing new pages. Warming more cured `full-rate`, but sixty sites at 1/20 scale still met cold pages at 29 GB of 54:
the host seems to take free pages back meanwhile. The lab now holds them, and frees each just before it is needed. Letting the subscribers' commits
overlap, so that trimming begins sooner, changed little: 49.6 GB against 51.0.

**The lab's signers shared its real-time cores**, and hashed all that was offered, also when the nodes could take only half. They are now ordinary threads
that take what is left. `taskset -c 0-23`, 8 s scored, single runs:

| | share | p99, ms | the clients' work that was late |
| --- | --- | --- | --- |
| before | 0.556 · 0.739 | 3,594 · 749 | 7.4% · 0.1% |
| the signers roam (41d84f0) | 0.827 · 0.804 | 515 · 569 | 0.2% · 0.0% |
| the subscribers' checkers too | 0.542 | 2,402 | 0.2% |

With these, [slack for a late host](a-late-host.md) and the new recovery after a loss, four runs on all 32 cores gave 0.951 · 0.956 · 0.957 · 0.955, with a p99 of 226 · 262 · 267 · 337 ms.
All were valid. Only the first was of full length.

## What is left

- **A slower machine misses 0.90.** The run needs about 25 of this one's 32 cores. Later runs on other machines of that size gave [0.33 to 0.80](true-rates.md).
- **One subscription is one thread**, which takes 0.55 to 0.85 of a core for 1.8 GB/s, nearly all in the kernel. When it falls behind, latency
  goes first. A ledger that needs more should subscribe to groups of origins over several connections. The lab uses one.
- **Four cores a node is missed.** SHA-256 alone takes 1.5. We wrote here that Debian 12 has no library to hash sixteen messages side by side. That was wrong:
  `intel-ipsec-mb` does, for messages under 64 KiB, and [the digest now has leaves](true-rates.md#why-leaves).
- **Catching up at this rate is slow.** At 450 MB/s a node, a pause of 1.5 s and then a kill took up to 11 s to make good, with no violation.
  Repairs ran at under 400 MB/s, and we did not find out why.
