# An engine that does not wait for its threads

**This is not in the product.** Its first form, commit 5f4970cd, was held back from 0.6.0 by a test that [passed only by its seed](narrow-origins.md). [The last section](#a-second-form) has a second form, whose code is not in the history. [A third](a-late-thread.md) is in the product, and traces that test.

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

## A second form

The first form on top of 0.6.0, in turn with 0.6.0 on a fresh machine, with seeds 1 to 3 and 12 s scored. Every run was valid, and none had a violation.

| | 0.6.0 | with 5f4970cd |
| --- | --- | --- |
| `five-continents`: share | 0.930 · 0.927 · 0.927 | 0.929 · 0.927 · 0.929 |
| its p99, ms | 464 · 486 · 471 | 470 · 479 · 462 |
| `true-rates`: share | 0.887 · 0.875 · 0.847 | 0.895 · 0.905 · 0.914 |
| its p50; p99, ms | 409; 518 · 406; 546 · 415; 522 | 488; **681** · 473; **667** · 475; **719** |

Three points for 160 ms is a bad trade, so we tried its parts. This was a slower machine, with 8 s scored, on which nodes waited 25 to 60 ms for a core, and up to two cores were withheld.
All rows have the engine that does not wait. We did not run 0.6.0 there. The switches were not kept.

| `true-rates` | share | p50, ms | p99, ms | relays' queues, ms |
| --- | --- | --- | --- | --- |
| all of 5f4970cd; the slack was 21 to 26 ms | 0.791 | 510 | 663 | 66 |
| 0.6.0's control; the slack was 9 ms | 0.831 · 0.780 | 473 · 477 | 675 · 598 | 73 to 80 |
| and the median lateness (A) | 0.810 · 0.816 · 0.807 | 461 · 460 · 460 | 611 · 619 · 845 | 71 to 79 |
| A, with no slack | 0.826 · 0.767 | 415 · 500 | 1,055 · 726 | 73 to 99 |
| A, with verifiers that are not niced | 0.820 · 0.745 | 482 · 484 | 659 · 638 | 72 to 82 |
| A, with turns of 1 MiB; the first was not valid | 0.820 · 0.833 | 499 · 461 | 824 · 621 | 60 to 77 |
| **A, and a plan on the time that the pacer keeps** (B) | 0.829 · 0.801 · 0.755 | 400 · 426 · 426 | 564 · 1,139 · 609 | 31 to 54 |
| with `--stalls 20`: 0.6.0's control; A; B | 0.381; 0.638; 0.680 | 429; 454; 402 | 717; 578; 520 | |

**The pacers lost 4 to 14% of their time, and the plan did not know.** Origins make up for a wrong plan only by slowing down as the relays' queues grow, so each relay kept 35 ms more than its target. A node now reports that much less, up to 15%.
More slack gained nothing here, so over round trips of 300 ms it is 9 ms at most, as before. Turns are as before too.

We then meant to drop the growing slack altogether. But over short round trips the old bound was 3 ms, though time slices are no shorter there.
These are simulated, on the network of `HostsThatWaitForACore.ShareByWeight`, with a mean wait of 20 ms and twelve seeds. The weights are 3 and 1.

| | the two origins, MB/s | p99, ms | seeds with a ratio over 2.5 |
| --- | --- | --- | --- |
| 0.6.0's control | 0.90; 0.58 | 1,017 | 5 |
| a slack of up to 17 ms, with 0.6.0's estimate | 1.59; 0.80 | 734 | 2 |
| **the second form** | 1.98; 0.77 | 511 | 9 |
| and a gate that lets one turn's bytes wait | 2.29; 0.82 | 536 | 12 |

`true-rates` at 1/100, simulated with three seeds, goes from 0.79 to 0.91 with `--stalls 20`, and from 0.62 to 0.77 with `--crowded 6`.

### What is left

- **The last row is the cure for that test, which still passes by its seed.** It is one line of `Gate::admission`: the backlog is at least the host's turn and slack. We took it back.
  Crowded origins then send so much that a member which is far behind fails `ACrowdedMachine.LetsAMemberThatIsFarBehindCatchUpWithAFlood`. A muted member now makes up for more of a late turn's requests, which closed only a part of that gap.
- On the slower machine, the narrow member that we traced cut its output to 0.6 to 0.75 in five runs of eighteen, though its sending costs little. In two more its estimate fell by over a quarter. We have not traced either.
- The lab takes 9 of the 32 cores at real-time priority, and the nodes 18. The targets of 0.93 and 450 ms are **missed**.
