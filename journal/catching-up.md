# Catching up without making it worse

## The problem

A member that comes back must fetch its backlog while the live streams go on, and the network is usually full. Live chunks that lie beyond a
gap cannot be delivered yet. They must be kept, or fetched again.

## What we chose

A member that is behind reports a smaller intake, so the origins slow down. That costs no goodput in a full network, since nothing counts as
delivered before the last member has it. It keeps live chunks while it has room; if they overflow, it asks the relays to leave it out and
fetches everything. Requests go to the nearest holders, and spill over to farther ones as those fill.

## What went wrong on the way

Figures are from the flow simulator, one run each, except where the audit is named.

| we guessed | what happened | now |
| --- | --- | --- |
| A restarted relay can start its price at zero. | The others' prices float far above. Everybody piled onto it: bystanders' p99 1,124 ms at peak load, and its own stream all but stopped for ten seconds. | It offers nothing until it has heard the going price: 402 ms (ad7db36). |
| A gap in a peer's counter is loss. | When a cut healed, 53 gaps at once looked like a policer, and seven downlinks were estimated at an eighth. Catching up took 18 s. | What went missing during a silence does not count: 6 s (8e11ffe). |
| Keeping 30% of the downlink always outruns the live streams. | The audit left a member one peer. It fell behind for ever, and slowed nobody. | A member that reaches few, and is not gaining, reports what it really gets (f7d1bf6). |
| So any member that is not gaining should do that. | A member that had been cut off came back with an intake of almost nothing, and `crashes` took 26 s to recover. | The rule is only for those who reach some members, but under half, and [later](bug-starved-repair.md) for those who are muted. |
| Two neighbours, then the origin, is a fine order for every request. | The audit gave a cut-off origin a 16 MiB batch. Only one member had it, each piece was refused twice before that member was asked, and three others got nothing for two minutes. | After a large request is lacked, whoever last supplied the stream is asked first (ca52ffb). |
| 30% is also enough to keep the live chunks in memory. | With three members at 1 Gbit/s, a backlog of a fifth of a second overflowed it, and the network stayed at half its rate. | The live share shrinks, down to 35%, until they fit (ede0394). |
| After a cut, each member can fetch the origin's backlog itself. | The audit lost a 16 MiB block in a storm of cuts. Seven copies had to pass one uplink, and the stream stood for 146 s. | A tail that nobody holds goes through the relays again (606ace1). |
| A busy holder's refusals should not count against it twice. | Without that brake the same network did worse: a share of 0.53 against 0.67. | They count. |

## Who pays for an absence

"Slowing the origins costs no goodput" was true only of the score. In `away-at-peak` one member of sixty is dead for 20 s, and has 45% of its
downlink free when it returns. The other 59 still lost over a third of their rate for another 20 s. We printed that member's budget four times a second.

| what we saw | why | now |
| --- | --- | --- |
| It invited 35% of its link throughout, the least that it ever does. | It left room for the repairs that it was asking for. But repairs take whatever the live streams leave, so any split is stable, and the lowest was reached first. A muted member gets no live streams at all. | What it asks for can keep the live rate from rising, but no longer lowers it. |
| The first four seconds were at 35% also after that. | It waited for its memory to overflow before it muted the relays, with a backlog of seven times that memory. | It mutes at once if the live chunks cannot fit even at 35%. |

How much to leave the origins is a policy, not a measurement. We chose that a member may take 4/3 of its absence to catch up, which leaves them 54% of
its link. All figures are simulated, with seed 1 unless there are two. The small networks have sixteen members; in the second, the live streams fill 80% of each downlink.

| bystanders' share; seconds to catch up | `away-at-peak` | small | small, with full downlinks |
| --- | --- | --- | --- |
| before | 0.61; 20.5 | 0.61; 21.1 | 0.39; 32.2 |
| the first change, at 3/2 of the absence | | 0.73 · 0.74; 26.2 | 0.41; 42.0 |
| both, at 3/2 | 0.92; 27.7 | 0.87; 27.4 | 0.65; 43.3 |

We then went from 3/2 to 4/3, since a real restart takes a second or two that the simulator does not have.
The price is that the absent member is behind for longer. Three members with every link full now take 2.0 s to make up for a pause of 0.7 s,
instead of 1.4 (`full-rate` at a twentieth, four seeds; mean share 0.881 against 0.885). `crashes` catches up in 11.3 s.

## Catching up on spare capacity

The 54% above is right only if somebody waits for the member. Since commits need a quorum, as a rule nobody does. Yet among eight, one that was away for 20 s cut the others to 0.73 of their rate at *half* load.
The cause was not the link but the memory: the member slowed the origins until the live chunks fitted beside its backlog, and muted the relays only if even 35% would not fit.

**The rule.** Each heartbeat has the sum of the ends that its author holds. A member that two thirds of the voters are ahead of, by half a second of its downlink, is a *laggard*.
It mutes the relays, invites 15/16 of its link, and asks for no more than the live streams and its share of the spare uplinks. No liar can make it one, and whoever the commits wait for is none.

**The roofline.** At 84% of 50 Mbit/s, 1.1 MB/s are spare, so 20 s take 90 s to make up for. The others need lose nothing.

Simulated. Each cell is the bystanders' share, their p99 in ms, and the seconds to catch up. Before is 0.4.0 with seed 1. Now is the worst of seeds 1 to 3, on which we also chose, and has that day's other changes too.

| | before | now |
| --- | --- | --- |
| eight at half load, one away for 20 s | 0.73; 406; 18 | 0.996; 344; 21 |
| at 84% | 0.65; 458; 42 | 0.965; 542; the load ends first |
| at 84%, cut off for 4 s in every 8 | 0.62; 479 | 0.956; 602 |
| at 84%, one after another without power for 2 s in every 5 | 0.73; 1,789 | **0.61; 1,207** |
| `region-lost`, seed 1 | 0.946; 637; 21 | 0.998; 637; **44** |

On real nodes in the lab, with 45 s scored, old and new side by side on a busy machine, one run each:

| | 0.4.0 | now |
| --- | --- | --- |
| half load | 0.729; 434; 18.7 | 0.997; 348; 21.8 |
| 84% | 0.646; 371 | 0.995; 430 |
| 84%, syncs of a second at one node | 0.949; 564 | 0.939; 516 |

On 24 drawn networks of 4 to 22 members, an earlier build raised the mean share from 0.91 to 0.97, and those under 0.95 fell from eleven to five. Catching up took 12 s on average, and not 7.
Two p99 fell from 2 s to under 550 ms. One rose from 323 to 803 ms, where every link was full, and one from 275 to 500.
Sixteen more, which we drew after the last change, went from 0.93 to 0.97 and from 7 to 13 s. Their mean p99 rose from 531 to 548 ms, and three were over 600 ms, not two.

| what we saw on the way | why | now |
| --- | --- | --- |
| After a cut, the others fell to a third for 2 s. | Its estimate of its idle downlink was too high, and the correction counted as a collapse. | A laggard only asks for less. |
| The *bystanders* invited only 70% for 3 s. | They lacked the tail that the member had saved while it was cut off, and fetched it from its one uplink. The first news of what they held had passed for progress, so the tail did not go through the relays. | It does, and it is no backlog of theirs. With the row above, the share in the third case went from 0.81 to 0.97. |
| The origins dipped when it was level again. | It still counted the live streams that it had been asking for. | It does not, for three round trips. |
| On full links it gained nothing. | It relays, keeps none of its first hops, and counted them as received. And what the relays left out while it unmuted made it a laggard again. | A lag of 3 s is gone after 66 to 76 s, at a twentieth. |
| With a twentieth, a late member missed a flood's end by a second. | An existing test allows 30 s of a flood 64 s. | A sixteenth. |

**What failed.**

- Muting only while the live chunks would not fit saves two changes of mode. But memory is freed only when a whole stream is level, so the room ran out: 0.72 in two of three seeds at half load.
- Staying patient whatever else happens stopped the commits in the fourth case, with a p99 of 6.7 s. So with others out and no voter to spare, a laggard takes half. With kills in place of power losses, 30% gave a p99 of 2.2 to 2.6 s, and 45% 1.5 s. Counting a voter as out after 2.5 heartbeats, and asking for gaps at once while muted, made that 0.7 to 1.1 s.
- Holders that give the muted members' live copies on top of their 40% brought `region-lost` back to 29 s, but its p99 from 606 to 751 ms (branch `catchup-repair-share`).

### The first seconds of a return

When a region came back, its requests took 40% of every neighbour's uplink at once, ahead of the relays' queues. The origins make way within a second or two, and meanwhile those queues reached 470 ms.
In c2c2018a the muted get only their sixteenth of an uplink while its relay's queue is above the target.
[A second version is in](a-region-returns.md). **The first was taken back.** A crowded host's queue is always above the target, we think, and `ACrowdedMachine.LetsAMemberThatIsFarBehindCatchUpWithAFlood` failed with it and passed without it. Simulated, with seed 1 unless there are three; each cell as above.

| | without | with it |
| --- | --- | --- |
| `region-lost`, with 36 s scored | 0.971; 678; 21 | 0.993; 592; 21 |
| the same with half as many members, away for 9 s | 0.999; 678; 12.1 | 0.998; 500; 12.5 |
| likewise, yielding only from 1.5 times the target | | 0.999; 522; 12.1 |
| eight at 84%, cut off for 4 s in every 8, at 1.5 times: p99 | 603 · 565 · 570 | 504 · 527 · 545 |
| its share | 0.957 · 0.935 · 0.971 | 0.903 · 0.959 · 0.963 |

Of eight drawn networks, one p99 fell from 836 to 688 ms, and the others moved by under 15 ms. Three caught up 2 to 4 s later. Two of those were saturated, and in one the share fell from 0.70 to 0.67.

### Restarts every five seconds

Among eight at 84%, a member that is down for 2 s misses 2.9 s with its handshakes, or 14 MB, and has 1.05 MB/s to spare. That takes 13.5 s, and a third member goes down after 7.1, which ends the quorum.
So commits go on only if the streams slow to 0.86. If those who are behind saved nothing, the others could keep nearly all, so we tried that too.

| part of a laggard's link when the quorum is at risk | its own stream | share | p99, ms | saved by all |
| --- | --- | --- | --- | --- |
| **a half** | goes on | 0.64 | 871 | 0.86 |
| a third | goes on | 0.68 | 2,194 | 0.90 |
| 0.4 | a twentieth | 0.79 | 1,346 | 0.83 |
| a third | a twentieth | 0.78 | 2,054 | 0.84 |
| a quarter | a twentieth | 0.24 | 6,588 | 0.87 |

None keeps both bounds, and we changed nothing. Among sixty at 70%, with one killed for a second in every three, the others have 0.998 and 460 ms.

### What is left

- After a lost region the holders' 40% is the limit, while a sixth of the uplinks is idle. The p99 is set by the first two seconds of the return.
- `two-hundred-full` with a tenth without power for 5 s is as it was: 0.71 and 1,462 ms, against 0.70 and 1,451. That is simulated, after a warm-up of only 12 s.
- Among four to seven voters, any second absence makes a laggard hurry.

### Somebody is always down

`scenarios/long/somebody-is-down.toml` plays half an hour of it. A short version ran on sixty real nodes: 56 s at 70% load, three away in turns of 16 s, thirteen without power for 12 s, and one wiped.
It had no violation, and the bystanders had 0.996 and 597 ms. It was too short to show trimming.
It also showed that no returning site counted as caught up while any origin was down, since nobody can have that one's last batches. So those two figures leave out more sites than they should. The scoring now allows for that.

## A small uplink that its own stream fills

In `one-narrow-of-eight` the slow batches were not those *to* the narrow member, as we had assumed, but its own. The optimum gives it all that it
offers, which is 85% of its uplink, and it planned to relay with the rest. Whenever its arrivals ran above their mean, its first hops took the whole link, and
what it had put into its own relay waited for up to a second. It now keeps a quarter of its rate free for such surges, as far as it is allowed to surge.

| room for a surge | p99 of seeds 1 to 4, ms | share |
| --- | --- | --- |
| none | 730 · 804 · 670 · 532 | 0.984 to 0.992 |
| a quarter | 320 · 360 · 329 · 398 | 0.980 to 0.992 |
| as much again | 320 · 452 · 324 · 344 | 0.985 to 0.992 |

Sixteen drawn networks and `eight` moved by at most 0.003 in share, except one that gained 0.02.

## A disk that was rolled back

In the lab, `crashes` took 22 s. We guessed at the wiped node, but it was the one whose disk was rolled back by 15 s. Floors are some 20 s old, so it had 160 MB to fetch. It waited a lease for 22 streams that all had trimmed,
with its link idle for 3 s, and was level after 16 s. By then the next fault had begun, whose cut-off stream it is charged for too.

The starting design lets no node jump before a lease has passed. But a floor beyond a recovered node's end was made on its own word, before it lost its disk, and the others trim as soon as they have that floor.
So a node that is new or has lately recovered jumps at once. It may thus skip a gap that a slow peer could still have filled. Ending the wait once every peer has said that it has trimmed would be more general, but no message says so.
And a muted node now asks for all of its downlink, not 95%. The next run took 13.1 s.

## Where it is weak

In that three-member network, a pause of 0.7 s at full load took 12 s to recover from at ede0394, and 4 s at ab5c403. The member that is behind is given a *higher* rate
for its own stream, as the optimum demands of a narrow downlink, and that takes the uplinks which its repairs need. [The story goes on](sharing-a-downlink.md).
