# Queues in place of prices, shares and grants

All figures are simulated, and from one run, unless they say otherwise. The old design is in 3ff14894, and "before" is 58899ff9.

## The problem

`two-hundred-full` carried 0.63 of its optimum, with a p99 of 1,525 ms. `tallyrun-sim scenario --sites` on a shortened run showed why.

- The 138 members with 20 Mbit/s have 36% of the capacity, and most used 3 to 30% of it. They never became hubs, since only an uplink near the mean could help.
- An origin used about twenty relays, and none for under 1.2% of its stream. That would have left the small ones out as hubs too.
- The plan counted their capacity all the same, so the other relays queued for 150 to 440 ms. Only the busy origins' grants gave way, down to a quarter of their fair rates.

A small relay needs 119 ms to send one datagram to everybody. To be busy it must hold two, and to be in time at most four. No rate that is planned once a second can do that.

## The designs

| design | verdict |
| --- | --- |
| [Prices, shares and grants](relay-prices.md) | Lost, and is deleted. We did not try it with the small members as hubs, so part of the gain below belongs to that rule. |
| Relays hand out slots by deadline | Not built. Two thirds of the traffic comes from origins without a backlog, which cannot promise to use a slot. |
| Every round tells everybody the relay's queue | Chosen. A relay writes to everybody anyway, so the news costs three bytes a round. |

An origin gives each chunk to the soonest of all hubs. It counts only on its part of each relay, which it works out from the relay's load. The mean of all queues scales every origin's fair rate alike.
That removed 450 lines with the tests, a loop, two of 69 mechanisms, and two defences against liars, who can no longer claim a plan or a pressure.

## The result

Whole scenarios with seed 1, at e9128556. None had a violation.

| scenario | share | worst origin | p99 in ms |
| --- | --- | --- | --- |
| `two-hundred-full` | 0.904 | 0.757 | 660 |
| `five-continents` | 0.920 | 0.916 | 333 |
| `big-batches` | 0.910 | 0.896 | 591 |
| `narrow-downlink` | 0.910 | 0.899 | 259 |
| `stalled-relay` | 1.000 | 0.987 | 322, the bystanders' |
| `eight` | 0.929 | 0.912 | 386 |

It has a cost. Before, `eight` had a p99 of 375 ms, a shortened `five-continents` 298, and a third of `opening-bell` 404 where it now has 471. `big-batches` has almost no margin.
A first version ran on nine small random networks that it was not tuned on. On eight, its share was within 0.01 of the old design's, and its p99 from 12% shorter to 6% longer. Both designs failed on the ninth, which has narrow paths.
Not yet run: `two-hundred-full --scale 5`, and `random --wide --scale 4`.

## What each part gains

To save time, most of this ran on `five-continents` and `big-batches` with a third of the members and of each uplink, and on `two-hundred-full` with a quarter. A datagram's fan-out then takes as long as in the original.
The first five rows are without votes.

| change | network | before → after |
| --- | --- | --- |
| a relay's usual queue counts three times on top | a third of `five-continents` | idle 3.1% → 0.5%. Eight times: p99 357 → 408 ms |
| the same | a quarter of `two-hundred-full` | 0.83 and 2,940 ms → 0.90 and 1,103 ms |
| a small relay hands back what would wait long | the same | 1,213 → 1,103 ms |
| the target allows for 1.5 fan-outs, not 2.5 (in the end 2, for `big-batches`) | the same | 1,103 → 740 ms |
| an origin remembers its use for six round trips, not two | `eight` | 0.903 and 479 ms → 0.931 and 413 ms |
| a long way counts twice on top | `one-narrow-of-eight` | 352 → 303 ms |
| half the credit | two origins far from six relays | 0.859 and 408 ms → 0.945 and 299 ms |
| our own queued bytes count twice, not once | a third of `big-batches` | 0.872 → 0.903 |
| a new stream starts with 0.7 equal shares, not one | a third of `opening-bell` | 440 → 380 ms |
| a late host's news counts as older | `eight --cores 0.5`, three seeds | 669-1,122 → 605-639 ms |

## Wrong guesses

- **The present queue is price enough.** To fill a remote relay, the others' queues must then be longer by the whole detour.
- **Credits that add up to the relay are stable.** Each origin then makes up the whole of a difference on news that is a round trip old. That is a loop with a gain of one, and it rang.
- **Predicting a queue's drift from the relay's load** gained nothing, and went.
- **Refusing a chunk again and again** is harmless. After four refusals a small origin sends it itself, so now a chunk on its second way is taken.

## Where the capacity goes

In that run of `two-hundred-full`: 90.4% batches, 4.3% headers, 0.9% block headers, 2.0% control, 2.3% idle, and 0.02% duplicates.

| uplink | members | in use | control | mean queue |
| --- | --- | --- | --- | --- |
| 20 Mbit/s | 138 | 94.3% | 1.9% | 175 ms |
| 40 Mbit/s | 50 | 99.1% | 3.9% | 219 ms |
| 250 Mbit/s | 12 | 99.8% | 1.0% | 248 ms |

Control is heartbeats, probes, receipts and votes; the simulator does not count them apart. An origin below the fair level gets all that it offers, so ten busy origins with 40% of the traffic bear every overhead.
For them to have 0.75, the network needs a share of about 0.91; for 0.85 it needs 0.94, which headers and control do not leave.

In `five-continents`, headers take 4.0%, block headers 0.6% and control 2.4%. So 0.93 needs uplinks that never idle, and they idle for 0.6%. Only less control can bring it back: at a third of the size, votes were 1.0 of its 1.7 points.

`relay_share` in the status is now what went through a relay in the last 30 s or so, since no plan exists. `plan_churn` follows that, and cannot be compared with earlier figures.
