# Planning a committee

## The problem

Thirteen voters [take about 70 ms off a commit](shortening-a-commit.md#what-each-lever-gains-by-itself), but the thirteen largest uplinks of `five-continents` stop when Europe is lost. Governors had no way to choose seats, or to see their price.

## The rule

No region gets more seats than may be away, so it takes three regions, and then a multiple of three seats. The search seats the largest uplinks within that limit.
It then moves one seat at a time, while that shortens the distance from a relay to the commit at the last member, averaged over the relays' uplinks. A roster has no distances, so there the first step is all.

Nothing changes a default: a committee of thirteen bears four faulty voters, and after the loss of its largest region none may be away.

## What it gains

Simulated, `five-continents` for 6 + 6 s with seed 1. The simulator changed between the two pairs of rows.

| voters | share | p50; p99, ms |
| --- | --- | --- |
| thirteen, with bundles that wait too long | 0.933 | 356; 429 |
| seven, likewise | 0.946 | 357; 432 |
| sixty, with [quick votes](quick-votes.md) | 0.935 | 371; 462 |
| **thirteen, likewise** | **0.942** | **300; 370** |

The aim of 280 and 360 ms is missed. The data alone reaches the last member after 347 ms at p99.

## A wrong guess

**A committee gains by its place on the map.** In `real-map` it does: the mean distance falls from 229 to 184 ms. In `five-continents` it stays at 198.
There the gain comes from the relays, which serve up to a quarter of the members ahead of their queues. The plan's milliseconds leave that out.
