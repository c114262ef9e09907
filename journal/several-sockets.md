# Single datagrams: pack them, sort them, and shard by peer

## The problem

Loopback hands a node whole trains. A network card that coalesces nothing hands it single datagrams, and then `member` took 27 to 286 of 690 MB/s, on under three cores.

We blamed the one socket, which one thread at a time could read. That was the second cause. The first was that each read of 32 messages took, queued and lent 2 MB, since any message may be a train.
So 46 kB of datagrams counted as 2 MB of queue, and cost an allocation and a hand-over.

## The roofline

System calls alone, between two namespaces on a busy virtual AMD EPYC, without wake-ups. Medians of five.

| core-seconds a GB | trains of 44 | four at a time | singly | singly, io_uring | singly, no timestamps |
| --- | --- | --- | --- | --- | --- |
| receiving | 0.12 | 0.27 | 0.75 | 0.72 | 0.61 |

Decrypting was measured earlier at 0.16. So one thread takes at most 1.1 GB/s of single datagrams, and io_uring is no way out. The timestamps stay, since the links' estimates need them.

## The design

- **Shards** (`net/socket_group`). Each opening thread has a socket on the same port. Nine instructions of classic BPF steer a datagram by the sender in its seal. The kernel's own hash would move a peer whenever its route changed;
  this way one thread owns its replay windows, and its datagrams stay in order with no lock. A socket connected to each peer was not built, for the same reason, and since it takes a thousand buffers.
- **Packing** (`net/arena`). A thread reads into one buffer that it keeps, and decrypts from there into a block that it fills without gaps. The copy costs no pass of its own.
- **Sorting** (`net/opener`). Each peer has a lane, with its expanded key and an open run. So the engine gets trains again, although the peers' datagrams came mingled.

A node without opening threads has one socket, and opens in place on the engine's thread, as before.

## What was measured

`tallyrun-lab member`, **shortened** to 5 scored seconds, on a fresh 32-core machine; the two commits in turn, three runs each. No run had a violation. For single datagrams the node's `UDP_GRO` was turned off.
Each commit ran in its own lab, and only the newer stand-ins slow down when asked.

| 690 MB/s offered | | in, MB/s | out, Gbit/s | cores | delivery p99, ms |
| --- | --- | --- | --- | --- | --- |
| single datagrams | a2d779ac | 210, 286, 27 | 4.7, 5.1, 7.7 | 2.40, 2.46, 2.21 | 9,765, 9,405, 11,843 |
| | 92920d0b | 691, 689, 691 | 10.0, 10.0, 10.0 | 3.49, 3.43, 3.23 | 24, 24, 23 |
| trains | a2d779ac | 691, 691, 691 | 10.0, 10.0, 10.0 | 2.67, 2.70, 2.78 | 23, 23, 23 |
| | 92920d0b | 691, 691, 690 | 10.0, 10.0, 10.0 | 2.71, 2.74, 2.82 | 22, 22, 22 |

So trains cost 0.04 cores more, all of it in opening, which no longer works in place.

Each part by itself, in the same runs, with `--coalesced 1 --in 1250 --link 12000`:

| | in, MB/s | out, Gbit/s | engine's thread | delivery p99, ms |
| --- | --- | --- | --- | --- |
| packed and sorted, one socket | 529, 614, 615 | 5.4, 6.9, 7.0 | 0.38, 0.37, 0.39 | 2,641, 2,668, 2,336 |
| two sockets | 1,112, 1,256, 1,229 | 7.7, 10.0, 5.4 | 0.70, 0.64, 0.65 | 1,385, 48, 214 |
| **four sockets** | 1,260, 1,256, 1,256 | 10.0, 10.0, 10.0 | 0.71, 0.60, 0.57 | 50, 31, 30 |
| three sockets, packed but not sorted | 1,017, 1,076, 737 | 9.2, 5.7, 6.2 | 0.99, 0.99, 0.89 | 632, 490, 2,224 |

With four, the node took 5.5 to 5.9 cores. So a node now has an opening thread for every 2.5 Gbit/s, where it had one for every 5. The first table is from before that, with two. In one pair of runs on a busy machine, opening trains took 0.48 cores with four, and 0.39 with two.

At 690 MB/s, packing and sorting are enough. In one run each on another idle machine, with `--coalesced 1`, the old receiver took 539 MB/s on 3.8 cores, the new one on one socket all of it on 3.0, and on two sockets on 2.8.
Shards without packing were not built.

## What is left

Opening single datagrams takes 1.4 to 1.5 core-seconds a GB, where the roofline is 0.9. We have not profiled the gap; the stand-ins write each packet on another core just before, which the roofline's program does at more leisure.
The kernel's own receive path runs on the senders' cores here, so none of these figures counts it. One peer's datagrams cannot be spread over threads.

## GSO after an error

One `EIO` used to turn segmentation off for all peers, in silence, and sending then costs 1.69 core-seconds a GB in place of 0.07. Now only that message goes singly, and it is counted and logged.
Nothing is remembered for the route, since one refused call is little beside the 44 datagrams that follow it.
