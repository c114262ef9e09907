# What networks that nobody tuned for showed

## The problem

The public scenarios kept the promises, but we had tuned on them. So we drew networks of 6 to 48 sites on the five continents, in families,
and added `tallyrun-sim random`. The families came from a throwaway script, so only the last row can be replayed.
We worked on some seeds, and judged on others. All figures are **simulated**. A miss is a share under 0.9,
an origin under 0.85 of its fair rate, a p99 of two round trips, a bystander's batch over 3.3, or a recovery over 8 s.

| seeds not worked on | misses, d0a2709 | e7d239e | worst origin, mean | p99 in round trips, mean |
| --- | --- | --- | --- | --- |
| saturated | 2 of 12 | 1 | 0.885 → 0.912 | 1.28 → 1.28 |
| one to four narrow downlinks | 11 of 20 | 3 | 0.821 → 0.889 | 1.48 → 1.21 |
| batches of up to half a second of a stream | 8 of 12 | 4 | 0.881 → 0.883 | 2.02 → 1.94 |
| 80 to 90% load (refused: 0.9% → 0.3%) | 3 of 12 | 1 | 0.923 → 0.959 | 1.50 → 1.47 |
| skewed or bursty load | 3 of 10 | 2 | 0.926 → 0.932 | 1.57 → 1.27 |
| members killed or paused | 2 of 12 | 0 | 0.848 → 0.835 | 1.54 → 1.44 |
| [links that collapse](collapsing-links.md) | 6 of 18 | 6 | 0.856 → 0.858 | 4.36 → 1.99 |
| `random --seeds 61..100` | 12 of 40 | 11 | 0.900 → 0.907 | 1.30 → 1.27 |

Control traffic grew from about 0.57% to 0.60% of the uplinks.

## What we found

| what we saw | why | now |
| --- | --- | --- |
| With three narrow downlinks, most origins got 0.6 of their rate. | The narrow members got all that they asked for, and the rest bore all the overhead. | Such a member takes 93% of what its clients offer. |
| With four, the total fell to 0.85. | Each origin was guaranteed a quarter of an equal share. | A tenth. |
| One lost packet cost a narrow downlink 15% for six seconds. | Every queue in the 5 s after an overflow lowered the aim again. | Only one that overflows does. |
| A slow stream's large batch took six round trips. | It left at the stream's rate. | It leaves in a quarter of one, if relays and downlinks can bear it. |
| An origin bound by its own small uplink used 83% of it. | Trains sized for a large relay passed for a standing queue. | They fit the origin's uplink too. |
| At 90% load, small relays idled and large origins were refused. | A block that was being gathered counted as demand, so relays were booked in vain. | It does not. |
| All sixty went from idle to overload at once: p99 3 s, and a fifth of the traffic duplicates. | Each took a third of every relay unannounced, and receivers asked for what was only queued. | A tenth, within a window: 1.1 s. |
| Small relays idled: a share of 0.78 among 61 small sites. | One datagram's fan-out was longer than the queue target. | The target is at least two of them: 0.85. |

## What failed

- **Overbooking a relay that idles** (0658974) raised the share with large batches from 0.924 to 0.934. But the worst origin fell from 0.887
  to 0.835, and p99 rose from 1.76 to 1.90 round trips.
- Holding an origin to its announced rate while a downlink is full lost both share and fairness.
- Following the usual rates by time, and not by heartbeat, did nothing for a thousand members.

## Where it is weak

- **A thousand saturated members** reach 0.68, with a p99 of 2.3 s (`--load 60`, 70 s of warm-up, one run), and cannot keep both promises. Half of that network's capacity is in
  10 Mbit/s uplinks, which need 1.2 s to fan out one full datagram. Chunks small enough to be in time would be a fifth headers.
- Streams of 10 to 30 kB/s spend up to a tenth on their blocks' headers, and stay under 0.9.
- A surge of all origins into one narrow downlink still takes six round trips.
- Symmetric links that are all nearly full, and several `random` networks with wrong declarations, still miss. Seed 63, five sites with jitter
  and a narrow downlink, got worse: 0.70 from 0.76. Its uplinks' estimates kept halving, because [jitter passed for loss](sharing-a-downlink.md#loss-that-was-none).
