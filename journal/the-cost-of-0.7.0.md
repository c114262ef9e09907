# Why 0.7.0 took more CPU, and carried less

## The problem

In `five-continents`, [0.7.0 had](trimming-in-the-lab.md) a share of 0.924 against 0.926 to 0.929 for 0.6.0, and took 21.2 to 23.7 core-seconds a GB against 19.3 to 20.2.

All real figures here have seed 2, and are from a virtual AMD EPYC with 32 cores. Its host was sometimes busy, and whole runs of one program differ by a tenth in CPU and by 100 ms at p99.
So we went by counts, and by variants that ran side by side in one lab.

## The profiles

Milliseconds a second for each node, by `perf` and the scheduler's counts. One core was stolen in each of the first two runs.

| | 0.6.0, 16 to 30 s | 0.7.0, 16 to 30 s | 0.7.0, 45 to 65 s, while it erases |
| --- | --- | --- | --- |
| engine | 220 | 218 | 229 |
| of that: our code, the kernel, the cipher and hashes, the allocator | 113, 52, 13, 12 | 112, 49, 13, 11 | |
| API | 37 | 37 | 37 |
| replicas, with their upkeep | 20 | 20 | 18 |
| commit record | 12 | 12 | 14 |
| origin log and syncs | 10 | 9 | 10 |
| **all** | **299** | **296** | **308** |
| the engine's wake-ups | 351 | 381 | 405 |

**No function has become dearer, and erasing costs nothing:** upkeep takes 1 ms more, and writing 3 ms less. 0.6.0 keeps asking for fresh memory, and in the longer runs below its replicas took 33 to 38 ms.
The profile is as flat as [the last one](costs-of-commits.md#a-second-profile-for-070). The largest function of ours is `Inflow::keep`, with 2.5% of a node.

Bytes on the wire, in percent, from one train in thirteen:

| payload | UDP, IP and seals | chunks' heads | votes | lists of floors and watermarks | heartbeats, probes, receipts, haves, relays' states | attestations | announcements |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 94 | 3.8 | 0.9 | 0.6 | 0.1 to 0.5, by the phase | 0.35 | 0.04 | **0, or 0.45 to 0.5** |

## The share

Announcements (`Sent`) are all or nothing. While one member sees loss, every relay announces every round to everybody, and a few lost datagrams are seen for seconds. That is just the missing 0.005.

The loss was our own. All drops were at the six uplinks of 20 Mbit/s in South America: 199 and 47 in two runs of 0.7.0 that lasted 50 s or more, and 6, 0 and 0 in three of 0.6.0.
Since B188 the floors rise in every round, so a voter names two tips for each stream, which by the layout doubles its list. All 59 peers hear of it within one heartbeat. The answers are 400 to 450 kB, they are control and so are not paced, and the link's buffer has 125 kB.

**Members now fetch a voter's next list in up to six groups, a heartbeat apart.** A first list is fetched at once, and so is any among fewer than twenty members. A node needs only a weak quorum's lists to trim, and has those after two groups.
`TrimmingLag.MembersTakeTurnsToFetchAVotersFloors` has 27 of 28 members asking at once without it.

| 20 s and 30 s, in this order | share | dropped | p50; p99, ms | core-s a GB | without the replicas' thread, ms a second | second copies, kB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | 0.930 | 6 | 369; 494 | 23.2 | 249 | 1 |
| 0.7.0 | 0.927 | 47 | 374; 581 | 22.0 | 258 | 219 |
| groups, keys and splicing | 0.928 | 0 | 389; 564 | 22.9 | 265 | 258 |
| groups and keys, after the changes for late members | 0.932 | 0 | 370; 489 | 22.9 | 274 | 39 |
| 0.6.0 | 0.927 | 0 | 395; 526 | 24.3 | 259 | 74 |
| groups and keys again | 0.922 | 0 | 375; 591 | 22.0 | 256 | 696 |
| 0.6.0 | 0.928 | 0 | 402; 601 | 23.7 | 247 | 234 |

The drops are gone. **These runs are too noisy to show the share won back.** In most of them origins sent chunks a second way, under either release, and we did not find what had held the relays up.
The worst run of all is one of ours. The longer lists still cost 0.1%. The first trim of one run came a round late, and its disks peaked at 30 GB, where the others had 23 to 25.

## The CPU

Announcing was 8,000 frames a second to write and read at each node. By the profile that is 1 to 2% of it.

The rest is [the rule that saves work by the mean wait](where-sixty-wait.md#what-we-chose). On a quiet host the hubs' worst wait was 11.5 to 12 ms, and the mean 0.75.
0.7.0 then has turns of 3.4 ms, and rounds as usual. By its rule, 0.6.0 would make both 1.3 to 1.4 times as long, and at 15 ms over twice. Its nodes took 3 to 6% less, without the replicas' thread, and its p50 was 25 ms longer in the last two pairs.

Side by side, each variant on every fifth or fourth node, and corrected for the sites' usual costs. A figure is good to about 1%. In the run of the last two rows, 6.5 cores were stolen.

| | CPU | costs |
| --- | --- | --- |
| **a round is spliced from its first datagram** | −3.2% | |
| **the keyring and the replay window touch fewer cold lines** | −0.7%, by their symbols alone | |
| a train with riders is laid out lazily, and not copied | +1.2% by its symbols; its group, with the row above, +3.6% | |
| turns 1.35 times as long | −4.6% | not measured |
| a 32nd of the round trip between commit records, and not a 128th | −7.9% | 6 ms at p50 and 5 at p99, simulated. With a 64th, 2 and 1 |
| the whole heap in huge pages | −1 to −2.5% | 7 MB |
| the program's code in private huge pages | +2.5 to +4% | the nodes no longer share it in the cache |

So the changes that cost nothing come to 5 or 6%, of a gap of 10 to 15%. **The remainder is a trade, and we did not make it.**
If CPU must match 0.6.0's on every host, the pause between commit records is a cheaper way than the old rule, which [costs 15 to 35 ms](where-sixty-wait.md#what-we-chose).

## What failed

- We suspected erasing, and new bytes in heartbeats. Neither shows.
- The splicing [had been taken back once](costs-of-commits.md#what-we-tried), and again it failed three simulated tests. One had a real cause: a long loss before a round's first datagram was taken to lie just before its first chunk.
  Without that inference, `eight` and `one-narrow-of-eight` give the same figures as before to the last digit.
  The other two are of hosts that lack cores, lie at their bounds, and passed after the changes for late members. The splicing gives such a host fewer samples of its lateness, which reshuffles them.
  Over six seeds of `eight`, the mean p99 went from 599 to 620 ms with `--cores 0.5`, and from 535 to 547 with `--crowded 6`. Seeds differ by over 100 ms, and the shares were the same.
- Pacing one-off messages in the multicast would cover every document. We did not build it: an asker repeats after half a second, so a slow queue would fill with copies.

The probes are in the commit "Keep the probes of the cost of 0.7.0 in the history". The pause and the lazy train were one-line edits.
