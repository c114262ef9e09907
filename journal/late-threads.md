# An engine that does not wait for its threads

**This is not in the product.** It is commit 5f4970cd, in the history. Beside the later changes to control it fails `Promises.HoldThroughRunsOfLosses` (0.792 for 0.8), untraced, and its last form has had no full-length run.

## The problem

`true-rates` carried 0.83 to 0.85 of its optimum with cores idle, and 0.34 when every node was stopped for 20 ms in every 100.
[Sending ahead](stalling-hosts.md) had mended much of the second, but cost sixty healthy nodes 1.5 points, and nobody knew why.

This time every node wrote a line at each heartbeat: its estimate, its limit, the time that its pacer lost, and where its engine's thread had been. Figures are single lab runs, with 6 to 8 s of warm-up and 7 to 12 s scored.
The *fresh* machine is a virtual AMD EPYC with 32 cores. The *development* machine is a Xeon, which was either quiet or *busy*: other programs then wanted three times its cores. A host that withheld cores is named.

## What sending ahead had cost

`five-continents`, seed 2, on the fresh machine.

| | share | p50; p99, ms | withheld | mean slack, ms | the pacers lost |
| --- | --- | --- | --- | --- | --- |
| 0.5.0's rules | 0.929 | 421; 514 | 0 | 6 | 0.1% |
| e6bfc939 | 0.888 | 512; 678 | 5.4 | 1 | **1.4%** |
| that, with at least 0.5.0's slack | 0.918 | 464; 594 | 2.3 | 8 | 0.1% |
| and only 0.5% accepted, and the median lateness | 0.929 | 430; 520 | 0.2 | 7 | 0.1% |

We had looked for the cost in too long a queue. **It sent less far ahead, not farther.** Its slack shrank until the link lost the 1.5% that the rule accepted, where the old rule of half the lateness had lost a tenth of a point.
The simulator's punctual hosts lose nothing under either. Now half the lateness is the least slack, and losses of over 1% raise it up to the whole.

## Where the rest went

The member with 10 Gbit/s has 36% of all uplinks. **Its engine spent 31 to 60% of its time in `Sealer::flush`,** waiting for a shard that was 5 ms behind.
It read nothing meanwhile, so it seemed 50 ms late, and cut its own output to 0.56 to 0.86. Each wait earned the pacer a burst, which caused the next wait.

| cause | change |
| --- | --- |
| The engine waited. | Before each poll it is told what the threads have yet to send, and the pacer leaves them a turn and 5 ms at most. The rest stays in the relay's queue, and its credit with the pacer. |
| Every node changed its number of threads about every other second. That ended them all, and the engine waited for each: up to 45 ms. | Threads rest in place of ending. A change took 3 ms at most. |
| A peer belonged to one thread, however late. | A peer belongs to a shard. Another thread serves it once its own has been away for 2 ms, or 1 MiB waits. |
| The longest wait in 100 ms took a stall for a shortage of CPU. | The median of four parts counts, while that is usually under a third of the longest. |
| `Pacer::clear_at` never lies in the past, so unspent credit counted as spent. | The uplink keeps that time itself. |

[The earlier try](stalling-hosts.md#what-failed-and-wrong-guesses) at not waiting let the shards hold a whole credit, with the probes behind it. Here they hold less than the estimate tolerates.

`true-rates` on the busy machine, one after the other. The load of others varied, so this shows the order of size.

| | share | p99, ms | the largest member's engine waited | its output was cut to |
| --- | --- | --- | --- | --- |
| 0.5.0's rules | 0.768 | 1,367 | 40% | 0.68 |
| sending ahead, and the median | 0.796 | 643 | 38% | 0.66 |
| and no waiting | 0.862 | 565 | 0 | 0.93 |
| and threads that rest, and share as in the first of the failures below | 0.859 | 572 | 0 | 0.85 |
| the same, with 10 ms in the threads | 0.851 | 647 | 3%, for memory | 0.79 |

On the quiet development machine, that build gave 0.900 and 598 ms with 4.9 cores withheld, and **0.887 and 524 ms with `--stalls 20`**. The largest uplink was 0.97 and 0.99 full.

On a second fresh machine, in turn with ea62a7b1: share; p99 in ms. The later build also had other changes of this release to slow relays. After the first round that machine became slower for both, with nothing withheld, and a star marks a run that the lab called invalid.

| | before | after |
| --- | --- | --- |
| `five-continents`, full length | 0.917; 623 · 0.815; 561 | 0.928; 529 · **0.777; 853** |
| `true-rates` | 0.861; 657 · 0.675\*; 697 · 0.776; 542 | 0.903; 570 · **0.556\*; 1,281 · 0.640\*; 1,607** |
| with `--stalls 20` | 0.448; 978 | 0.787; 761 · 0.726; 657 |

**The final build was timed only on the busy machine,** in turn with 0.5.0. Others took 16 to 23 cores, none was idle, and no run had a violation.

| `true-rates`: share; p50; p99 | 0.5.0 | now |
| --- | --- | --- |
| seeds 1, 2 and 3 | 0.730; 396; 537 · 0.717; 391; 504 · 0.736; 380; 513 | 0.764; 502; **707** · 0.787; 423; 585 · 0.859; 434; 524 |
| with `--stalls 20` | 0.444; 584; 1,595 | 0.603; 579; 1,096 |

So a late host now carries more, and **pays for it with 30 to 100 ms at the median**: what is sent ahead waits in the link's buffer, on each of three hops. The targets of 0.93 and 450 ms, and of 0.90 with stalls, are **missed**.

## What is the lab's

- **The fresh machines are too small for `full-rate`.** At a share of 0.54 to 0.67 the nodes take 19 cores and the lab 11, two are idle, and the lab is invalid with any build.
- On the quiet development machine it gave 0.64 with 13 cores idle, the lab invalid, and the uplinks without work for half of the time. So batches were not being saved fast enough. We suspect the one disk under all three logs, but have not traced it.
- In `true-rates` the lab takes eight or nine of the fresh machine's cores, at real-time priority. With four idle, the largest member's pacer still lost 10% of its time, nearly all of it for threads that were behind.

## What failed

The switches and the trace are patches in the commit "Keep the trials of late threads in the history".

- **Every thread serves every shard that is free, and their number follows the time that their work takes, waits included.** That was the build on the second fresh machine. Nodes then kept 2.4 threads on average in place of 1.4.
  With stalls they took 17.5 cores for 0.79, where the engine that still waited had taken 15.1 for 0.87 on the first. So the number follows the time on a core again.
- **The median lateness, always.** On a full machine it is often short by chance: `eight` on half a core, simulated with eight seeds, had a p99 of 843 to 1,628 ms against 630 to 868. With the rule that we kept it has 563 to 665.
- **Comparing the two in single spans.** A stall reaches the median in a third of them, so the narrow members still cut their output to 0.91. We compare what two spans in a row have had.
  Six parts also cure that, but overlook long waits that come twice in a span.
- **No limit on a late host's output:** 0.873 and 1,071 ms, while the engine still waited.
- **The engine sends for a late shard, and each node's threads have their own phase:** 0.818 against 0.820, with five cores withheld from both.
- **Waiting only from 12 ms on** gave 0.925 and 538 ms against 0.883 and 614, which showed the way. It doubles the burst that a late shard can make.
- We did not pace in the shards. A stall stops them too, so only the link's buffer can bridge it.

## One member

On the quiet development machine, with IFMA; `member --warmup 3 --measure 4`. No run had a violation.

| | cores | datagrams; verifying; API; store; engine | delivery adds at p99, ms | target |
| --- | --- | --- | --- | --- |
| 690 MB/s in, 10 Gbit/s out | 2.49 | 0.94; 0.74; 0.24; 0.21; 0.27 | 53 | 1.7; 25: **missed** |
| the same, `--tentative` | 2.39 | | 11.7 | |
| 2,500 MB/s in, 20 Gbit/s out, `--library` | 7.73 | 2.79; 2.74; 0.97; 0.70; 0.42 | 53 | 6; 50: **missed** |
| 500,000 batches a second | 4.10 | 0.85; 2.21; 0.36; 0.12; 0.31 | 54 | 4: **missed** |

**The delay is the votes'.** A stand-in votes every 50 ms, as a real voter does, so a quorum of 40 takes 33 ms on average and never over 50. The node's own part is the second row. Only more frequent votes could meet 25 ms.

**The cores are the bytes'.** In a profile of the first row, copies take 23% (four of them the kernel's), SHA-256 15%, the cipher 13%, and the kernel's clearing of pages 10%. No other function has 1.5%.
1.7 cores would take all the rest away, so we left it.
