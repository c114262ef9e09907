# Loss that depends on size: retreat first, and test afterwards

## The problem

One member's packets are balanced over two links, of which one drops what is over 1,420 bytes. [The search for the MTU](path-mtu.md) asks only whether *any* large packet arrives, and half of them do.
So the loss passed for congestion, the links' estimates collapsed, and a network at 40% load carried 0.28 of what was offered.

## Two designs

**Proof first** (ff28a276). While a path is lossy, its receiver reports how many small and large packets have arrived. The sender steps down one size when a test of two proportions says that large ones fare worse.
It has to wait for enough small packets, and for what is in flight. Those seconds are enough for the collapse.

**Retreat first** (f498de60, kept). The receiver reports only how many packets it has missed. After two lossy reports, data goes in packets of 1,200 bytes. That is a controlled experiment: the data now measures what small
packets lose, and a run of 16 probes measures the large ones. A false alarm costs 0.9% more headers and a quarter more packets on that path, for four seconds.

Six members in the lab, on a busy machine; the fault begins within the 20 scored seconds. Each figure is one run.

| large packets lost | | a2d779ac | proof first | retreat first |
| --- | --- | --- | --- | --- |
| 50% | share | 0.28 | 0.83, 0.89, 0.90, 0.94 | 0.98, 1.00, 1.00 |
| | p99, ms | over half undelivered | 3,393, 1,580, 856, 797 | 371, 376, 385 |
| | refused | 1,748 | 1,170, 750, 715, 416 | 169, 0, 0 |
| 25% | p99, ms | 2,128 | 908 | 336 |
| 12% | p99, ms | 342 | 260, 264 | 242 |
| 80% | share; p99 | | | 0.98; 399 |
| none | p99, ms | | 131 | |

What false alarms cost, **simulated,** in one run without probation and one with it:

| scenario | share | p99, ms | worst window, ms |
| --- | --- | --- | --- |
| `rough-core` | 1.000 → 1.000 | 429 → 429 | 564 → 622 |
| `bursty-loss` | 0.920 → 0.920 | 536 → 558 | 604 → 631 |

One seed cannot tell whether those worse tails are chance.

## Wrong guesses

- **That a false alarm was the thing to avoid.** It is cheap, and delay is not.
- **That three lost probes should fail a size,** as in the ordinary search. Where a tenth of all packets is lost, a long run of probes hardly ever passes, and one false alarm lasted for the rest of an hour. The allowance now grows with what small packets lose.
- **That the common loss could be unlearned from each unusually good report.** That ratchets it down, and the alarms come back. It is now the lesser of two averages: of small packets, and of all lately.

## What is left

Loss under 4% is left to repair. A path with jumbo frames falls to 1,500 bytes for four seconds after any heavy loss, which costs it more CPU than the same alarm costs an ordinary path.
