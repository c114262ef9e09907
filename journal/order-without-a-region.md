# The order without a region

## The problem

On sixty real nodes, `region-lost --ordered` [showed bystanders waiting for 27.7 s](figures-of-0.6.0.md#an-upgrade-and-the-order-among-sixty), and a wire that carried 2.7 times the payload. The target is a pause of 3 s.
The flow simulator could not play the order. It now runs the product's rule and voter on its commits, and gave 27.1 s and 3.0 times.

## What the trace showed

**The order never stood still.** Europe died at 18.0 s, and the next term decided at 21.2 s. Both of our suspects were innocent: echoes to the dead cost nothing that we could see, and the rota by id cost one term.

| the figure | its cause |
| --- | --- |
| 27 s | The scoring. A faulty site ceased to be a bystander two round trips before its fault, but the order takes a second. So Europe's own readers counted for the batches of 0.4 s, and read them after their return. With the order it is now six round trips. |
| 2.7 times the payload | Goodput counts what the last member has, and Europe was still catching up when the scored period ended. |
| 5,153 refusals | Europe's own clients, presumably: it offers about that many in its outage. |

That figure hid two true misses. These are the bystanders' worst batch, from saved to read in order, in ms, simulated with 8 s and 40 s scored:

| | as Europe goes | as it returns |
| --- | --- | --- |
| 0.6.0 | 3,317 | 6,266 |
| rules 1 and 2 | 2,395 | 2,877 |
| and rule 3 | 2,395 | 2,787 |

1. **A proposer is missed by its echoes.** 0.6.0 waited for the dead one's turn, and then for three round trips. But a live voter echoes every slot, and again with each heartbeat. So a term is left once any of its rota has been silent for two round trips.
   That holds only while a quorum's echoes come, or a voter that was stopped would blame everybody. And the term must have decided something, or a liar could keep every term from deciding. It doubles no timeout, so members may restart in turn.
2. **A voter that is behind judges nothing, and is given nothing to do.** The eighteen came back, found a backlog, and left a term that was going well. Three more sufficed to end it, and the next rota had the eighteen, whose ids are lowest. Now a voter leaves no term while a quorum echoes later slots than it has, or while it hears no quorum.
   Openers and proposers are chosen among those whose echoes have reached the last decided slot.
3. **The latest blocks of a voter that is far behind are named late,** by five to ten round trips. A reader waits for every block of a slot, so the order is as slow as the slowest stream, and a returning member's is that.

Rules 1 and 2 were not measured apart, but they act at different times. None changes the rule of `rule.h`, the wire or the disk, so voters of 0.6.0 can take part.

## On real nodes

Sixty nodes on a virtual AMD EPYC with 32 cores, seed 2, 8 s of warm-up, one run each, with the new scoring. The host lost cores to others, and more in the runs of the new rules. No run had a violation.

| bystanders' p99; worst, ms (cores stolen) | 0.6.0 | rules 1 and 2 |
| --- | --- | --- |
| `region-lost`, 40 s scored | 4,869; 13,612 (2.5) | 4,783; **5,624** (4.6) |
| `five-continents`, saturated, a proposer killed for 8 s of 12 | 3,003; 3,369 (2.9) | 2,859; 3,033 (2.8, and the lab was late) |
| the same, healthy | 1,513; 1,577 (0.4), at a share of 0.932 | 2,046; 2,184 (3.7), at 0.914 |

Without the order that last run had a share of 0.921 (2.0 cores stolen).

With all three rules, on a quieter host, and with a line of log for each wait. The second run of each row had the quicker acceptances that are described below.

| the bystanders' worst batch, s (cores stolen) | before | as they go | meanwhile | as they return |
| --- | --- | --- | --- | --- |
| `region-lost` (0.1 · 0.2) | 1.2 · 1.2 | 3.0 · 2.9 | 1.4 · 1.4 | **4.3 · 4.4** |
| a proposer killed, saturated, second kind only (0.8) | 1.7 | 2.7 | 1.7 | 1.8 |

Those are whole latencies, so the pause is less by the first column. **The return still misses the target.** Most voters then went through several of sixteen terms within two seconds, and the term that they settled in waited 1.5 s for a proposer.
The simulator does not show that, and we have not traced it. Our guess: a voter that starts finds its term idle, hears nobody yet, and enters the next term that it would open itself. The eighteen thus lie scattered in later terms, and three more that leave pull everybody along. The same scatter shows at every first start.

## What stands in the way of a lower latency

A batch takes three commits in a row, an echo, and two timers of up to 100 ms. Saturated, the commits alone are 3 × 0.4 s of a p50 of 1.3 s.
We let the rota be large enough to decide alone, and its acceptances wait for no batch. The commit "Let the proposers' own acceptances decide" has that, and the next takes it back.
Simulated, `five-continents` went from a p99 of 1,185 to 1,150 ms. On real nodes, in turn, 1,439 · 1,663 · 1,474 became 1,481 · 1,639 · 1,423, at shares of 0.903 to 0.922. That is within the noise.
Naming blocks before they commit would save perhaps 130 ms, but any origin could then stall every term. We did not build it.
Only a second consensus beside the streams would save a whole commit.
