# Late hosts, before and after

What [a late thread](a-late-thread.md), [a late member](a-late-member.md) and [the cost of 0.7.0](the-cost-of-0.7.0.md) gain together against 0.6.0. [Shared machines](shared-machines.md) has the runs of two hundred members.

2265124f and the commit "Let a late host's narrow link climb for the time of its stops too" ran in turn, each with its own lab, on one virtual AMD EPYC with 32 cores. Two small changes to the uplink's estimate came later.
Readers are committed ones. Dots part the seeds 11, 12 and 13, on which nothing was tuned. Every run was valid, and none had a violation.

| warm-up, scored in s | | share | worst origin | p50, ms | p99, ms | core-seconds a GB |
| --- | --- | --- | --- | --- | --- | --- |
| `five-continents`; 12, 18 | 0.6.0 | 0.926 · 0.928 · 0.929 | 0.91 · 0.92 · 0.92 | 406 · 413 · 380 | 479 · 476 · 443 | 21.6 · 19.8 · 24.3 |
| | now | 0.924 · 0.929 · 0.926 | 0.91 · 0.92 · 0.91 | 467 · 369 · 400 | 634 · 433 · 478 | 20.7 · 25.2 · 24.3 |
| with six members stopped for 60 ms in 100; 10, 12 | 0.6.0 | 0.874 · 0.877 · 0.894 | 0.76 · 0.78 · 0.87 | 602 · 594 · 594 | 1,476 · 1,664 · 1,571 | 20.8 · 21.8 · 21.6 |
| | now | 0.896 · 0.893 · 0.891 | 0.88 · 0.88 · 0.88 | 473 · 462 · 466 | **609 · 605 · 597** | 22.6 · 25.3 · 24.2 |
| `true-rates`; 8, 8 | 0.6.0 | 0.857 · 0.830 · 0.819 | 0.83 · 0.79 · 0.78 | 422 · 409 · 435 | 547 · 482 · 679 | 5.8 · 6.1 · 6.1 |
| | now | 0.825 · 0.783 · 0.824 | 0.79 · 0.74 · 0.79 | 436 · 409 · 428 | 631 · 575 · 563 | 5.8 · 6.4 · 5.9 |
| with `--stalls 20` | 0.6.0 | 0.381 · 0.415 · 0.399 | 0.35 · 0.38 · 0.37 | 434 · 431 · 448 | 528 · 824 · 778 | 5.1 · 5.2 · 5.5 |
| | now | **0.795 · 0.781 · 0.800** | 0.76 · 0.73 · 0.76 | 470 · 482 · 501 | 807 · 987 · 725 | 5.5 · 5.8 · 5.8 |

The host took 3.2 and 0.9 cores from the first and third new runs of `five-continents`, and under 0.3 from every other.

| case | target | |
| --- | --- | --- |
| six late members | 0.90; 0.85 for the worst origin; 600 ms | The worst origin is met. The share is missed by under 0.01, and the p99 by under 10 ms. |
| `true-rates` with stalls | 0.85; 600 ms | The share has doubled. **Both are missed,** and the p99 is no better. |
| `true-rates` | 0.92; 450 ms | **Both are missed. Two of three pairs are worse than 0.6.0,** by 0.03 and 0.05 of the share and about 90 ms. |
| `five-continents` | no worse, and no more CPU | The share and the delay are alike where no cores were stolen. **The CPU is not shown to be as low:** its median is 24.3 against 21.6, though the ranges overlap. |

We have not traced the loss in `true-rates`. A trial build had 0.903 and 464 ms on another such machine, where this one gave 0.6.0 itself only 0.82 to 0.86. Three things have changed that bear on it: a host now offers only the time that it keeps, it sends further ahead, and a round of large blocks takes one more sync.
