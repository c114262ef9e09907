# One budget for the downlink

## The problem

`CatchUp`, `Flood`, `Forecast`, `HostLimit` and the rule for muting each rationed the downlink, and five functions of the wiring combined them. No test
saw them together. The planner then guessed why a member's intake was low, from its being under 80% of the link, which control traffic alone can cause.

## What we did

`repair/downlink_budget` (e6807a0) takes plain figures and returns the live rate, the repair rate and the reason, which the report carries. We kept every
rule, since [each had been measured](sharing-a-downlink.md). Two things behave differently. The planner reads the reason. And a falling rate is announced early once it is 3% below
what was last announced; before, it was compared with the last poll, so a slow fall was noticed only by an accident of the order of two calls.

It is not smaller. Reassembly and repair grew from about 2,030 lines to 2,217, with [fair shares](fair-shares.md) and the numbers' names and reasons.

## Figures

All are **simulated**: share of the optimum, and p99. "After" includes the [floor](the-receiver-floor.md), the fair shares, and other changes of the same day. The
sixty-member rows are one seed each, at 7893173; for `crashes` and `stalled-relay` the p99 is the bystanders'.

| | before (c2a3ccd) | after |
| --- | --- | --- |
| `eight` | 0.936, 340 ms | 0.937, 338 |
| `five-continents` | 0.945, 351 | 0.946, 352 |
| `narrow-downlink` | 0.936, 275 | 0.936, 275 |
| `lossy` | 0.935, 381 | 0.936, 379 |
| `stalled-relay` | 1.000, 336 | 1.000, 335 |
| `drift` | 0.935, 402 | 0.936, 398 |
| `crashes` | 0.991, 657 | 0.991, 617 |
| `eight`, a downlink falls to 8 Mbit/s; mean of 40 seeds | 0.904, 761 | 0.902, 764 |
| `eight`, a member is killed for 4 s; mean of 12 seeds | 0.827, 5,303 | 0.827, 5,215 |
| a drawn network of twelve; mean of 8 seeds | 0.931, 508 | 0.928, 504 |
| `eight` with no capacity declared; the worst share of 8 seeds | 0.877 | 0.926 |

Two builds on the way gave the bystanders of `crashes` 846 and 892 ms on its own seed. On seeds 2 and 3 the first gave 622 and 612, against 651 and 609 before.

`one-narrow-of-eight`, one seed, went from 0.976 and 861 ms to 0.968 and 801.

The last row was found by a test that began to fail. At a start without declared capacities, two members overflowed their uplinks at once. Their probes alone made
a sample, which passed for a queue on everybody's downlink. The old code did that on two of eight seeds. A sample now needs three senders where there are six or more.
