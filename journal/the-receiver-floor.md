# How far one member may slow the rest

## The problem

Origins slow down to the narrowest receiver, on its own word. A member that reported an intake of zero stopped all saving: on real nodes,
0 of 100 batches of an honest origin were delivered in 25 s. The roster could set a floor, but it was an absolute rate that nobody could
choose well, and its default was zero. We wanted a tenth of what the origins would carry without the slow member, and no group of fewer
than a third able to move that.

## What "would carry" can mean

We argued these through before building the last one. The first three were not built.

| the floor is a tenth of | why not |
| --- | --- |
| the plan without the slowest receiver | Two liars cover for each other. One that reports endless demand and uplink raises the floor over honest members. |
| the links alone, trimmed by rank | It ignores demand. A member that could take half of a light load would be left out. |
| links and demands, all trimmed by rank | Where few origins are busy, trimming removes all the demand, and the floor is zero again. |
| trimmed links, our own demand, and the others' as far as their streams bear it out | This is `planning/receiver_floor` (55ec82f). |

Three details came from asking what a liar who follows the floor would do, and what an honest member would suffer.

- Clients that wait for receipts offer less when they are held back, so the floor would sink with them. It does not fall while a receiver is the limit.
- A member that is behind invites only 35% of its intake. Judged by that, one at 15% of the load would become absent and never come back. So the
  report also says what it keeps for catching up.
- A member that is absent comes back in a second if it has become faster, but only after sixty round trips if merely the load has fallen.

## The other fields

Intake was one way among several. `FalseReports.CannotHoldAnOriginBelowATenth` tries nine lies with three liars of ten, and
[the guarantees](../docs/limits.md#slow-and-greedy-members) list each limit. Two wrong guesses:

- We first gave every claimed demand an equal share. With one narrow liar and false demands, that left an origin 0.077 of its load. Now an origin
  that is under a tenth disregards as many idle demands as may be false.
- The downlink's estimate ignored losses on one path, and we thought that enough. Three members who pretended losses together still shrank it, and
  with it the floor. `measure/lossy_senders` now ignores the few that lose far more than the rest (7893173).

## What went wrong

**An absent member did not notice that its link was back.** No origin fills it any more, and an estimate climbs only on a link that is used. In
`eight` at a light load, with one downlink at 0.4 Mbit/s for 15 s, the latest batch arrived after 39 s, or not before the run ended. Simulated, eight seeds:

| | latest batch |
| --- | --- |
| the estimate reacts in one round trip while muted | 28 to 34 s |
| and it asks for half as much again as its estimate, and believes what arrives (945729f) | 19 to 21 s |

**A sole origin could be declared absent.** Its downlink is idle, so its estimate stays at the first guess. Real nodes showed 10 Mbit/s beside 109.
A member is now absent only if it cannot take in the *other* streams.

## What it gave

On real nodes on a busy machine, the same zero report now leaves 100 of 100 batches delivered in 1.2 s, against 1.8 s just before the attack, and every
node names the member. [The downlink's budget](one-downlink-budget.md) has the figures of healthy networks.

Two members' complaints still suffice to have an honest relay left out, though never a third of them at once. Above 96 members, false uplinks still count in the election of hubs.
