# Neighbours say what they have

## The problem

Three misses had one cause: word of a loss came over the path that had lost the datagram.

- **Runs of losses.** In `bursty-loss` the datagram after a lost one is lost 70% of the time, and with it the relay's `Sent`. A block has
  about a dozen losses among its receivers, so its p99 is set by runs of twenty. [Telling twice](loss-repair.md) cannot cover those.
- **A stream's last datagram.** Nothing follows it, and relays announce only once somebody has reported loss. It waited for a heartbeat.
- **A narrow or lossy path** loses the announcements together with the chunks.

## What was tried

Each member follows a few neighbours, which tell it every 62 ms, or 25 ms under loss, how far they have each stream. What they
have and it lacks, it asks them for. All figures are **simulated**, one run each, on shortened scenarios.

| `bursty-loss`, 8 s | share | p99 ms | headers, % of the uplinks |
| --- | --- | --- | --- |
| `Sent` twice (e75ea3f) | 0.926 | 844 | 4.99 |
| `Have`, and `Sent` twice | 0.924 | 534 | 4.94 |
| `Have`, and `Sent` once (kept, 9b07e8b) | 0.933 | 532 | 4.45 |
| `Have`, and no `Sent` | 0.934 | 547 | 4.13 |

On `five-continents`, without loss, it costs 0.06% of the uplinks and causes no request; the share is 0.944 with it and without.

A tail-loss probe from the relay was not built. It would send a datagram to every member after each lone round, where this sends three. On `eight`
with a batch every 0.4 s from each site, and one site's paths losing 30% for 0.3 s, the slowest batch took 734 ms before and 296 ms
after (medians of 15 seeds; at worst 1,171 and 517). Two members alone have no third to follow, and still wait for the heartbeat.

| `rough-core`'s narrow and lossy paths, 5 s each | p99 ms | worst origin's | worst second's |
| --- | --- | --- | --- |
| kept | 454 | 656 | 483 |
| following only the two nearest | 451 | 994 | 528 |
| no `Sent` | 502 | 625 | 579 |
| the circuit breaker trips at 4% loss without a queue | 576 | 951 | 819 |

## The circuit breaker was the larger harm

With its MTUs mended, `rough-core` had a p99 of 2,184 ms and made six million requests. The breaker took 60 ms of new route for a queue, cut those
paths to a fiftieth, and needed 22 s to recover. It did the same to a line that lost 20% at random, so that a whole continent had nothing to repair from.
Now a queue must be growing, and loss must come with a queue or pass 30%. It recovers in seven seconds, since a failed trial is now cheap.
The price: a policer in the core can be left dropping up to 30% of one path.

## Two things that the random networks showed

- **Refusals drove a member off its only good neighbour.** Each `Lack` made the holder look farther away, and a few hundred a second
  sent the requests to the origin, over the bad path. Small refusals now add up to a sixth of the round trip at most, and a holder that said `Have` is asked until its backlog is a whole one.
  Random 181: p99 1,194 → 405 ms, which still misses its 266.
- **A member far from all others has time for one request.** So it asks two at once. Random 71: 900 → 592 ms; 113: 920 → 879 ms. But 19 went from 444 to 462 ms, 312 from
  572 to 590, and 233, whose downlink is full, from 293 to 374. So it is done only where the downlink has room. That did not mend 233 (401 ms), so the second request was
  probably not the cause there.

## At full length

Seed 1 is of 9b07e8b, seed 2 of 84d88b8, and seed 3 of a main shortly after d8a7641.

| scenario | seed | share | worst origin's | p99 ms | worst origin's | worst second's |
| --- | --- | --- | --- | --- | --- | --- |
| `bursty-loss` | 1 | 0.927 | 0.910 | 537 | **795** | 611 |
| `bursty-loss` | 2 | 0.925 | 0.899 | 526 | **874** | 664 |
| `bursty-loss` | 3 | 0.921 | 0.909 | 511 | **1,080** | 600 |
| `lossy` | 1 | 0.938 | 0.926 | 390 | 487 | 412 |
| `lossy` | 3 | 0.935 | 0.927 | 365 | 468 | 392 |
| `rough-core` | 1 | 1.000 | 0.987 | 428 | 678 | 556 |
| `rough-core` | 2 | 0.999 | 0.983 | 487 | 677 | **724** |
| `rough-core` | 3 | 1.000 | 0.991 | 419 | 705 | 637 |

## What is still missed

In `bursty-loss` the worst origin's p99 should be under 750 ms. We suspect runs of losses on a first hop, which no neighbour can repair,
but have not shown it. The worst second of `rough-core` should be under 720 ms, and one seed of three is just over.

In a network of four to seven, one path can carry a large part of all traffic, and the plan does not know paths. When such a path narrows, the p99 is
0.9 to 8 s (random 95, 218, 29). Routing around it would need a plan with a capacity for each path.
