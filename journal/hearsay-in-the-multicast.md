# What the multicast believes

## The problem

Two attacks by one member of five worked on real nodes at `c2b03ca`. Reading every use of a peer's word found more of the kind.

| a member said | and at `c2b03ca` | now |
| --- | --- | --- |
| no intake, but a huge reserve | 3% of 8 MB/s was delivered, and nobody was absent | all is delivered, and it is absent |
| an intake of 400 kB/s, on undeclared links | 5% | the same |
| for one second, that a restarted node has 8 Tbit/s | believed for good | not believed |
| as two of three probe peers, that our uplink loses nine in ten | the estimate stays at 0.2% (a model of one link, six liars of nineteen) | over 70% on average |
| with one other, that a relay withholds | it was shunned | more must complain than may be lying |
| that it holds all of our stream | no tail was sent through the relays again | as above |
| with a few others, that its uplink is vast | the honest hubs stepped down | twelve stay, by lot |

## The rule

Of anything but itself, a member's word counts only as far as more members say so than may be lying: `Context::vouched`. That replaced the six round trips in which
a starting node believed anybody. `reserved` left the report: a receiver now raises its own intake to the floor if it can, so absence and the plan read one figure.

## Wrong guesses

**More than a third must ask for the same chunk.** Then a relay that withheld everything was never named among 22 members, and a subscriber was two minutes behind. Of 4,397 such chunks, only 44
drew eight requests, for the first to get one from the origin pass it on. Now complainers are counted over all of a relay's recent chunks.

**And that was enough.** The test of it passed by luck, and failed after an unrelated change. A withholder was tried again every 3 s with the whole stream, receivers that were behind were not heard, and what
it had kept back came through the origin's one uplink. Seconds until all is delivered, in `HostileMember.IsNamedForWithholdingAlsoAmongMany` with other seeds:

| | seeds | seconds |
| --- | --- | --- |
| as it was | 12 | 38 to 109 |
| shunned four times as long after each relapse | 12 | 15 to 31, and once never |
| and a chunk counts for its relay only once an honest member holds it, with all complaints heard | 24 | 14 to 106 |
| **and a complaint counts at once, and the tail goes through the other relays** | 24 | 13 to 16 |

Sending all of the tail again made a 16 MiB block take 76 s in place of 27 after a storm of cuts, so only the part in which that relay had chunks goes again. The 24 seeds then end 20 to 29 s after the world begins, some 7 s before the load.
Among honest members, on 24 random networks, relays were shunned 20 times instead of 35.

**An undeclared link that was never full has no limit, for the floor.** That stopped the throttling, but a slow receiver and a liar look alike until the origins are let go, and the trial costs
an honest one a backlog. Simulated, one run each, share and p99:

| | random network 203 | random network 274 |
| --- | --- | --- |
| before | 0.958, 554 ms | 0.781, 243 ms |
| a trial at once | 0.855, never caught up | not run |
| only after 60 round trips, and the member is back as soon as it is over | 0.958, 542 ms | 0.867, 17,360 ms |
| **and not while the links meet short queues** | 0.961, 543 ms | 0.780, 244 ms |

**Checking the probe peers against everybody's echoes** was designed, and not built: each peer echoes once a heartbeat, too seldom to refute a short burst of loss. Putting a fall to other probe peers needs no
thresholds. Its price is slower echoes for some minutes after a real collapse. `drift` did not show it: p99 375 ms before, and 362 and 379 in two builds after, simulated.

## What it costs

Simulated, seed 1, share and p99 before and after: `five-continents` 0.940 and 302 ms both times; `narrow-downlink` 0.935, 275 and 277 ms; `two-hundred` 0.999, 435 and 426 ms. `cold-start` ramps in 5.6 s
both times, and the bystanders of `untold-restart` keep 0.998. `one-narrow-of-eight` went from 348 to 479 ms, but over 32 more seeds its median went from 299 to 304, and its worst from 732 to 679.

A small member that is drawn as a hub exceeds the 2% of an uplink that control should take: up to 4.5% in `two-hundred`, and 11% in `thousand`. Sparing it would hand the heartbeats back to those who boast.

## Left

[The bounds](../docs/control.md#members-that-lie) name what remains. A sample of the downlink could wait for a third of the senders instead of three, but among sixty that would take up to 200 ms in place of 30.
