# Serving first the voters that a commit waits for

## The problem

A commit in `five-continents` took 425 ms at p50 and 525 at p99, where distance allows 185 and 290. [Earlier work](shortening-a-commit.md) had found the relays' queues to be the largest wait, and shorter ones to cost share.

Figures are **simulated**, from one run with 6 s of warm-up and 4 or 6 scored, unless they are the lab's. 0.004 of share and 10 ms of p99 are noise. Compare only within a table.

## The idea

All receivers of a relay wait in its queue, but a commit waits for few of them. A chunk that is relayed in Oceania commits there once five votes have come back from Europe, after 280 ms. Every other reader has its quorum 70 ms sooner.
So the relay sends to those few **pivots** at once, through the lane that a committee has. The others' wait grows only by the pivots' part of the receivers.

Members tell each other their round trips in heartbeats, a byte for each member, when they change and every eight seconds. Each relay then finds the largest gain that an eighth, or else a quarter, of the members can bring.
In `five-continents` the Asian relays choose seven Europeans, the Oceanian ones thirteen, and the rest nobody. Each also tells its time to a commit, by which origins now choose relays.

A chunk remembers whom the lane served when it came, so a change of pivots neither skips nor repeats anything. A pivot says that it is ahead, and its neighbours do not take what it has for their own loss.

## What each change gains

Without bundles of votes:

| | share | p50; p99, ms | idle, % |
| --- | --- | --- | --- |
| before | 0.929 | 364; 462 | 0.67 |
| **pivots** | 0.929 | 356; 421 | 0.63 |
| **and relays by the time to a commit** | 0.928 | 354; 422 | 0.66 |
| **and first hops of a fifth of a round, not a half** | 0.931 | 351; 415 | 0.65 |
| **and 0.6 of the queues' least target** | 0.925 | 336; 392 | 1.23 |
| that target with the larger first hops | 0.920 | 341; 407 | 1.43 |
| the fifth row, with rounds of half the length (two more cores) | 0.923 | 330; 391 | 1.10 |
| the fifth row, with pivots for the smallest gains too | 0.916 | 332; 404 | 1.44 |

With bundles, and the better use of slow relays that came meanwhile:

| | share | p50; p99, ms |
| --- | --- | --- |
| before | 0.938 | 358; 446 |
| the first three changes | 0.935 | 351; 418 |
| the same, if pivots bundle nothing | 0.935 | 352; 419 |
| **as built** | **0.934** | **338; 402** |
| 0.35 of the target | 0.924 | 326; 394 |
| `real-map`, before and as built | 0.943 → 0.935 | 414; 485 → 394; 448 |
| `lossy` | 0.923 → 0.922 | 369; 456 → 350; 431 |
| `small-payments`, which has no queues and so no pivots | 1.00 | 228; 275 → 199; 275 |

The smaller first hops are only for a full network. Elsewhere they cost datagrams, which `tests/costs` caught after the runs in this entry.
At `--scale 50` (3 + 1 s) the short target idled 2.6% of the uplinks, for 1.3. So it is never under nine tenths of the old least one, which was not run there.
It also keeps its floor of 22 ms. Without it, one of the networks below fell from 0.913 to 0.895.

**Random networks gain far less.** On fourteen of 9103 to 9133, with 6 to 61 members, the mean p50 went from 1.31 to 1.28 round trips. The p99 fell by 0.1 or more in five, and rose by at most 0.02.
The share fell by 0.003 on average, and by 0.023 in one with bursts. The same ten kept a share of 0.90 and a p99 of two round trips.

**All of it is on only among 11 to 96 members.** The three networks of up to ten gained next to nothing, and with it on there, three tests on such networks failed on one build or another:
`Promises.HoldWhenNoCapacityIsDeclared`, `HostsThatWaitForACore.ShareByWeight` and the one [below](#seen-on-the-way-and-not-mended). We did not find out whether the change or only its timing did that. Larger networks were not measured.

## In the lab

`five-continents` at full length with seed 2, on a virtual machine with 32 cores, in turn with its parent. No run had a violation.

| | share | p50; p99, ms | core-seconds a GB |
| --- | --- | --- | --- |
| before | 0.927 · 0.931 · 0.927 | 441 · 429 · 440; 543 · 518 · 534 | 24.2 · 21.4 · 22.1 |
| after | 0.928 · 0.927 · 0.929 | 406 · 436 · 405; 471 · 556 · 473 | 22.4 · 20.0 · 21.3 |

The second run after the change was not valid, since the host took cores away. **The aim of 330 and 420 ms is missed.**

Runs of 8 + 6 s on another machine, whose nodes were 3 ms late, matched the simulator: 371 and 457 ms before, and 362 and 418 with the first three changes.
So some 65 ms come from the longer run or from the other machine. It was [the machine's rare stalls](where-sixty-wait.md#the-65-ms).

## Where the rest goes

The median block from Europe, after the second change, takes 327 ms. Distance is 170. Its worst relay of eleven makes it wait for 89, and its median one for about 60. From that relay's pacer to the voter's store it loses 20, most of it in the `Coalescer`. Syncs and the votes' timers take 27.

## Seen on the way, and not mended

`ACrowdedMachine.LetsAMemberThatIsFarBehindCatchUpWithAFlood` failed on one build of this change, before it was confined to larger networks. On that build one seed in eleven had it, and none of eleven without the change.
The returning member's intake steps down some 15 s after its return and does not rise again, so the origins carry 0.23 of the optimum, and not 0.36. We have not found why.

## Wrong guesses

- **Single votes would gain 25 ms,** as [one machine had shown](figures-of-0.5.0.md). In the short lab runs they gained nothing and cost a point: 0.925, 378 and 466 ms against 0.936, 371 and 457. The simulator agrees. So only a committee, whose votes come long before the blocks, never bundles.
- **Pivots must not bundle.** The readers for whom their votes come too early ask for single ones, and that is enough.
- **Pivots should skip the gathering of blocks, and vote every 10 ms.** That gained nothing, and neither did gathering for 3 ms everywhere, beyond noise.
- **The slow relays are a block's worst.** Those of 20 Mbit/s were the worst for one block in twenty. Pricing their step thrice idled a point more.
- **Holding blocks back longer makes up for a shorter target.** It idled more.

Some of the switches are in the commit "Experiment: switches for pivots, queues, gathering and votes", which is not in the tree.
