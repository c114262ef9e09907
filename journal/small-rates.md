# What a node costs at small rates

## The problem

A node of `five-continents` took [31% more CPU](late-hosts-in-the-lab.md) for each GB than at `a2d779ac`, where the aim was half. **That aim is still missed: it now takes about as much as `a2d779ac` did,** with votes and committed reading.

## Where it went

One run of `141f985d` with committed reading, on the development machine. In each second a node took in 12.7 MB: 616 blocks and 900 batches, in about 6,400 reads. It sent about 4,000 GSO batches.

| thread | thousandths of a core | of those, in the kernel | times switched in, a second |
| --- | --- | --- | --- |
| the engine | 231 | 55 | 473 |
| the API | 47 | 21 | 572 |
| appending replicas | 22 | 14 | 111 |
| syncing them | 18 | 9 | 106 |
| the origin log | 12 | 10 | 126 |

In the engine's profile, the multicast had 38, signatures 21, hashing 15, votes 19, sessions and paths 15, the allocator 11 and AES-GCM 10. Sending had 27 and receiving 14. Waking another thread costs the waker about 35 µs on this virtual machine.
Votes and the sync before each delivery are new since `a2d779ac`. With their wake-ups they come to about 45, which is over half of the increase. We did not profile the older build, so the rest is unexplained.

**The roofline.** With warm caches and whole GSO batches, a GB in and out takes 1.8 core-seconds, or 23 thousandths here. Add 8 for 1,500 signatures, eight at a time (30 without IFMA), and about 35 for the kernel's work on 10,000 small messages.
That is 5 core-seconds a GB, or 7 without IFMA. The aim is 9.7, and a node without IFMA takes 20: **2.9 times the roofline.**
No function has 5%. The samples lie where a peer's or a stream's state is first touched, so we take the rest for cache misses; the machine has no counters to prove it.

## What each change gains

Six variants side by side in one run, on ten nodes each, corrected for their uplinks. They were switches in an uncommitted build of `8e638dcc`. Differences of 2% may be noise.

| | thousandths of a core |
| --- | --- |
| blocks and votes gather for 9 ms, and each origin's are checked apart | 286 |
| all origins' are checked in one job (`8704d780`) | 283 |
| they gather for 21 ms (`8e638dcc`), and are checked apart | 262 |
| **both** | **250** |
| both, and turns of 7 ms in place of 3 | 245 |
| both, and the whole heap in huge pages | 252 |

**Gathering costs delay.** Simulated for 6 + 6 s, the committed p99 went from 475 to 502 ms, and the tentative one from 332 to 359. Such runs vary by about 10 ms.
So a node that sees loss gathers for only three turns, and up to sixteen members not at all: `tests/costs` showed that eight only got more wake-ups.

**Syncing on the thread that has appended** (`6894b056`) saves two wake-ups for each sync. It was not timed by itself.

**Votes by distance** (`7d54c2af`). A near voter's votes arrive early anyway. Simulated as above; *saved* is the one-way delay that a pair has less than the row's reference.

| a pair's interval | control, % of uplinks | share | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 50 ms | 2.47 | 0.922 | 390 | 502 |
| 30 ms and half of what is saved against the longest path | 2.27 | 0.925 | 391 | 492 |
| 30 ms and all of that | 1.94 | 0.927 | 410 | 495 |
| 40 ms and what is saved against the peer at two thirds of the distances | 2.26 | 0.923 | 408 | 499 |
| **40 ms, against the peer at nine tenths** | **2.01** | **0.928** | **411** | **498** |
| 50 ms, against that peer | 1.94 | 0.928 | 413 | 510 |

We did not go by the longest path, since one remote member would then slow everybody's commits.

**At 90% load both choices eat into a thin margin.** There the simulated p99 is 584 ms. It is 567 with 40 ms for every pair, 575 with gathering of 9 ms, and 563 if only blocks gather. Those are single short runs, and the lab was not run at that load.

## Against the first release

`a2d779ac` and `49333027` in turn, on a fresh 32-core machine without IFMA, with seeds 31 to 33. The newer lab drove both, and was valid in all; there was no violation.
The newer subscribers wait for commits. The two commits differ in much besides the changes above.

| `--warmup`, `--measure` | | core-seconds a GB | share | p99, ms |
| --- | --- | --- | --- | --- |
| `five-continents`, 6, 6 | old | 19.7 · 18.7 · 19.7 | 0.937 · 0.938 · 0.936 | 359 · 334 · 337 |
| | new | 21.8 · 20.3 · 19.2 | 0.923 · 0.920 · 0.921 | 520 · 523 · 527 |
| `small-payments`, 5, 4; none refused | old | 80.9 · 79.6 · 79.9 | 1.01 · 0.92 · 1.00 | 301 · 416 · 359 |
| | new | 70.8 · 66.5 · 64.0 | 1.00 · 1.00 · 1.00 | 349 · 307 · 306 |
| `five-continents --scale 5`, 6, 6 | new | 7.9 | 0.585 | 744 |

`small-payments` makes 600,000 signature checks a second. At [about 20 µs each](eight-at-a-time.md) without IFMA, they are 12 of its 15.5 cores, so half of 18 is out of reach on that processor.
With `--scale 5` the nodes took 18.8 cores and the lab 7.1. A share of 0.90 would take about 40 at those costs.

## A thousand members

An ordinary member used to double its gathering once it was 14 ms late, and went no further. Now it gathers for twice its own or the hubs' lateness, up to a round trip (`5f59ebf5`). That was not timed by itself. One run each of `49333027`, on the same machine:

| `thousand` | refused | p50; p99, s | `wire_expansion` | cores: nodes, lab, idle | drained |
| --- | --- | --- | --- | --- | --- |
| `--warmup 62 --measure 12` | 0 | 1.8; 2.5 | 1.27 | 21.6, 3.7, 5.8 | yes |
| `--warmup 50 --measure 30 --confine 14,0,30` | 1,094 | 12; 21 | 1.45 | 11.8, 2.5, 17.3 | yes, once the cores were back |

**Both p99s are missed,** of 0.6 and 5 s. [Earlier](rare-heartbeats.md#what-it-gains) the nodes took 26 cores without waiting for commits, after a longer warm-up.
In both runs the nodes left cores unused, so the sum of their work no longer explains the delay. We suspect the sixteen voters, each of which relays, votes and stores attestations for a thousand members. We did not profile them.

## What failed, and wrong guesses

- **Turns and page tables were the cost.** Fewer than half as many turns gain 2%, and huge pages nothing. The cost is for each message.
- **All of a node's threads on one core.** With half of the nodes pinned, two to a core, those took 24% less than the others. But that run's share was 0.37, with 17 cores idle, so it shows no usable gain. We did not find out why.
- **Votes' intervals as a part of the round trip.** In random network 1028 (50 members, 112 ms), intervals of 0.6 and 0.4 times the length gave a p99 of 328 and 335 ms, against 338, and cost about a point of the share.
- **250 members on four cores** are still no stand-in for a thousand. The load fell to an eighth, but the cores stayed full and the run did not drain in 6 s. Hubs got hardly more CPU than the others, and a fifth of all went to the origin log's upkeep.
  We think that short leases made every node hurry to store its state; among a thousand, a lease is four times as long.

## Not tried

Rounds of twice the length would save about 15%, by arithmetic, for some 20 ms that commits cannot spare. Flat arrays for a stream's pieces and gaps, prefetching each read's session, and not visiting every relay's window in every turn could each save 2 to 4%, going by the profile.
