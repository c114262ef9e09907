# A narrow origin relayed at the cost of its own stream

## The problem

[The work on late threads](late-threads.md) was held back because `Promises.HoldThroughRunsOfLosses` gave its worst origin 0.792 for 0.8. We had taken that for a fault of that work.
But over twelve seeds, release 0.6.0 gave 0.787 to 0.883, and that work 0.781 to 0.886, with the same mean. The test passed by its seed.

The worst origin was always one of the two with 4 Mbit/s. It was allowed 0.347 MB/s, which is three quarters of its uplink, and saved 0.29, with that uplink full.
First hops may get only a little ahead of a round that waits, so while its relay had a queue, the two shared the link half and half.
Others then saw a relay that served them well, and kept it busy. In one run the twin had 0.33: which of the two fell into this was chance.

## The choice

A byte of a first hop now counts for less, so that first hops get the part of the link that the plan gives the stream, between a half and nine tenths. The relay's queue then grows, and the others turn to other relays.

`eight`, simulated: the means of share; worst origin; p99 in ms.

| first hops' part | with runs of losses, 12 seeds | without, 6 seeds |
| --- | --- | --- |
| a half | 0.915; 0.827; 572 | 0.932; 0.896; 448 |
| by the allowance | 0.916; 0.896; 531 | 0.932; 0.918; 382 |
| a tenth more than that | 0.914; 0.892; 535 | 0.932; 0.918; 382 |
| **by the planned rate** | 0.915; 0.896; 531 | 0.932; 0.919; 382 |

The allowance is the rate that a member could have if it wanted more. Under light load it let each block hold up a round, and receivers asked for what was only late: `Promises.CostNoRefusalAndNoRepairBelowTheOptimum` caught that.

Thirteen drawn networks ran with the first two rows. None moved by over 0.002 in either share. One p99 rose from 489 to 534 ms, under light load, and the others moved by under 10 ms.
Few have a stream that needs over half of its uplink, and nothing changes for any other.
