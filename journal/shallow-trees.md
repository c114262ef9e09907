# Trees of depth two are enough

## The problem

If every origin sends its stream to every peer itself, it is held to 1/(n - 1) of its own uplink, however much room
the others have. In the first experiment, on `five-continents`, direct sending at a quarter of the fair rates already
left over 1% of the batches undelivered. Deeper trees share uplinks, but each level costs a crossing of the world, and
the promise is two round trips.

## What we build on

Tan and Golab, *Shallow Overlay Trees Suffice for High-Throughput Consensus* (arXiv 1903.03164), prove that when only
the edge links are congested, trees of height one or two reach the optimal all-to-all throughput. For a single source,
this is Li, Chou and Zhang's *Mutualcast*.

**We could not get the paper's own allocation algorithm.** Two searches for it found the abstract and the opening of
the introduction, and no more. So we cannot say how ours differs from it, and nothing here should be credited to it but
the result. We derived the conditions again. With rates r, their sum R, uplinks u and downlinks d, rates are sustainable
exactly when

    r[i] <= u[i]        R - r[i] <= d[i]        (n - 1) R <= sum(u)

Each is plainly necessary. They are sufficient because a site that has set aside one copy of its own stream can
rebroadcast (u[j] - r[j]) / (n - 2) of anybody's, its own included, and by the third condition these capacities add up
to at least R. *Any* split of the streams over them works. That freedom is what relay choice spends on latency.

## From conditions to rates

The theorem takes the rates as given. Our members offer six times what the links carry, so we must choose them.

| option | why, or why not |
| --- | --- |
| A linear program in every node | It has n² columns, a million at 1,000 sites. We keep it as the test's oracle. |
| Max-min fairness alone | It can miss the optimum: a site behind a narrow downlink should send *more*, since its own bytes are the only ones that it need not receive. |
| The optimum in closed form, then max-min fairness among the rates that reach it | Chosen: `src/plan/fair_rates.cpp`. |

The optimum can be unfair beyond use. With two downlinks of 10 and a third site, the best total is 20, and the third
site gets nothing. So `guarded_rates` first reserves for each origin a tenth of its fair part of the narrowest
downlink. In that example the third site gets 0.33 and the total is 19.7. With at most one narrow downlink it changes
nothing. The tenth is a judgement; it was a quarter at first, which could cost an eighth of the total.

## How we know

- `experiments/check_theorem.py` (commit 66a9703) held `tools/optimum.py` against a linear program over all trees of
  depth one or two. On 3,000 random networks they agreed to 1e-15.
- `fair_rates_test.cpp` does the same for the product with GLPK on 2,000 networks, and asks the solver on 500 whether
  any origin could gain except from one that has no more. The program knows the trees, not the three conditions.
- `guarded_rates` takes 9 µs for 60 sites and 0.21 ms for 1,000 (the mean of 1,000 calls on random networks).

## Where it stops

The core is assumed never to be congested, headers are not counted, and streams are treated as fluid. Real blocks are
not: B bytes take a relay (n - 2) B / u to fan out, so a small uplink adds to the optimum long after it has stopped
being useful within two round trips.

## Where two levels stop working

This is arithmetic, not measurement. For throughput alone, [two levels are always enough](shallow-trees.md). They stop at latency.

- **Fan-out takes time.** A relay with uplink u needs (n - 2) × 1,500 bytes / u to pass on one full packet. Distance can take one of the two
  round trips, so this must fit in the other, 300 ms. That holds up to 250 nodes at 10 Mbit/s, 5,000 at 200 Mbit/s and 25,000 at 1 Gbit/s.
  Beyond, a relay must use smaller packets, which are mostly header, or be left out. In `thousand` the small uplinks are half of the optimum,
  and each takes 1.2 s for a packet. So no two-level tree gives 90% and two round trips there at once.
- **All pairs exchange heartbeats.** At a fixed cost for each node, the period grows with n: 5 s at 1,000, 50 s at 10,000. "Delivered to
  all", noticing a death, and fair rates all wait for it.
- **Everybody receives everything.** The total never passes the narrowest downlink or the mean uplink, so each origin's part falls as 1/n.
  No deeper tree changes this.

A third level would cut the fan-out from n to about √n, and cost another crossing of the world.
