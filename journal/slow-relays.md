# Slow relays, and loss that is not what it seems

All figures are from the flow simulator with committed readers, and from one run unless they say otherwise. A number such as 11092 is a network of `tallyrun-sim random`, whose p99 is in its largest round trips.

## Two hundred members

**The problem.** `two-hundred-full` had a share of 0.905 and a p99 of 595 ms. Its ten busy origins get what the others leave, so they need a share of 0.92 to have 0.80 of their rates.
Headers take 4.4% of the uplinks, the heads of blocks 0.8, votes 0.7, heartbeats 0.45 and probes 0.3. That leaves 0.932, and 2.3 points of it were idle, nearly all at relays that take 60 or 119 ms for one datagram.

We did not make the quiet origins share the overhead. They would be refused below their fair share, only to move a figure.

**The method.** A run takes minutes. So we wrote a model of only the gates, routes and queues, which takes seconds, and searched twenty numbers with it. For the old rules it gave 1.8% idle and 585 ms, and the simulator 2.3% and 595.
Every number alone traded idle time for delay along one curve. What left the curve were rules.

| in the model, two seeds | idle or sent twice, % | p99, ms |
| --- | --- | --- |
| before | 1.91 | 581 |
| all that the search found | 1.68 | 510 |
| but a chunk that is handed back is routed like a fresh one | 1.64 | 575 |
| but a slow relay's usual queue counts in full | 2.30 | 514 |
| but it hands back after RTT/2 more than the usual wait, and not 0.4 RTT | 1.77 | 528 |
| but loyalty grows with our part of a relay, and not with its cube root (we took the square root) | 1.90 | 518 |
| but a second try has a head start of 200 ms, and not about its age | 1.75 | 522 |
| *a simpler set of those* | 1.64 | 536 |
| and a block's short end goes to a fast relay | 1.80 | 504 |
| and chance decides on 0.6 of a train, not all of it | 1.60 | 498 |

A short end matters because a slow relay fills that datagram from its next chunk. Every chunk behind it then takes two rounds, until the queue runs dry.

| simulated, 18 + 10 s, with all members hubs from the start | share | p99, ms |
| --- | --- | --- |
| before | 0.905 | 595 |
| second tries, the usual queue, loyalty, and less room for riders where a relay has no votes | 0.912 | 579 |
| and short ends | 0.913 | 565 |
| and less chance | 0.916 | 539 |

The rows also differ a little in the queues' target, which in the end stayed as it was. `five-continents`, 10 + 8 s, went from 0.934 and 448 ms to 0.939 and 444.

The whole scenario, with seed 1, has a share of 0.911, a worst origin of 0.75 and a p99 of 534 ms. **So the aim of 550 ms is met, and those of 0.92 and 0.80 are not.** The uplinks still idle for 2.1%.
In the lab, whole runs of `five-continents` had 0.927 · 0.931 · 0.927, and 543 · 518 · 534 ms. The only pair with the parent had other changes beside these, and a host that lost a core to the parent's run: 0.917 and 623 ms, then 0.928 and 529.

**Wrong guesses.**

- *Quiet origins should keep off slow relays,* or *news of a queue should be aged.* Neither changed anything in the model.
- *A price on idle time* in place of the usual queue gave 542 ms for 504.
- *A relay is as slow as what its own stream leaves of it.* Allowing a longer queue by that measure took the narrowest origins of `eight` from 0.89 to 0.76 of their rates. It now goes by the whole uplink.

## A thousand members

`thousand-busy` had a p99 of 1,587 ms after 30 s of warm-up, though the tentative one was 437. Relays serve the voters first, so their bundles of votes came before the blocks, and readers asked for single ones.
A voter then repeated its votes on all thousand streams, at 400 ms for each full frame, and fresh votes waited behind them. A committee's votes are no longer bundled.

The same 30 + 15 s then had a p99 of 483 ms, with none refused. That run has this entry's other changes too. The cause was read from the code.

## Loss that a link causes itself

Behind a shallow buffer, links took a standing loss of 5 to 6% for the paths' own (11046, 11092), and their estimates stayed up to a sixth too high. Paths lose about as much either way, so the other direction now bounds what is believed.
If sending 15% less than has passed does not end the loss, it is believed after all.

| p99, five seeds | before | with this rule | and the next section's |
| --- | --- | --- | --- |
| 11092 | 5.7 · 5.9 · 7.2 · 11.6 · 12.2 | 2.5 · 2.6 · 3.3 · 9.8 · 14.7 | 2.4 · 3.2 · 3.8 · 4.0 · 4.3 |
| 11046 | 2.1 · 2.4 · 2.6 · 2.6 · 3.8 | 2.3 · 2.4 · 2.6 · 2.8 · 2.9 | 2.1 · 2.2 · 2.3 · 2.8 · 3.0 |

The price is share where bursts overflow a narrow downlink: 11067 fell from 0.80 to 0.78, and its p99 from 1.9 to 1.3. Applying the rule to lightly used uplinks too helped two networks of twelve, which may be chance.
Never learning ambient loss beyond the last reading helped none.

## Reordering

A datagram that was overtaken counted as lost, and was fetched again after a time that came from the receiver's own uplink. Now only a new peak of the missing counts, and the time comes from the probes on the paths that reorder.

| one member's paths reorder | share | second copies, % of the uplinks |
| --- | --- | --- |
| six members, by 30 ms, three seeds | 0.85 · 0.81 · 0.81 → 0.90 · 0.90 · 0.84 | 5.5 → 1.1, with the first seed |
| seven members, by 20 ms, two seeds | 0.88 · 0.88 → 0.93 · 0.93 | 4.1 → 0.04 |

The second has a p99 that is 11 to 19 ms longer. The rule of the last section needs this one: by itself it took the first seed to 0.76.

## A starved gap

Under heavy loss, small gaps kept the holders busy and the budget spent. A stream's first gap yielded to them if it was large or had failed twelve times, and waited for up to 27 s. We had blamed the rule for gaps that are asked for in vain.
It now counts as small once it is three round trips overdue. Lifting only the limit on the holders' backlog was not enough.
`AnOrigin.GoesOnServingOnOverloadedLinksThatDropWithoutQueueing` failed at none of eighty rates from 0.8 to 1.2 Mbit/s, but at 0.6, 0.62 and 0.655, which it now plays too.

## What is left

**No more random networks keep the promise than before.** Of the 46 cheapest to simulate among the seeds 11001 to 11110, it was 10 of 19 saturated and 24 of 27 light ones, and is 9 and 23. Three were over four round trips, and five are.
The new ones, 11046, 11088 and 11104, swing as widely with other seeds before the changes as after. We had looked at these networks.
On the twelve cheapest of the seeds 11111 to 11160, which we had not, none of four saturated ones keeps it and all eight light ones do, before and after. Their mean p99 went from 1.60 to 1.57.

| kind, among 71 networks that lose at most 1% | examples | what we saw |
| --- | --- | --- |
| overhead on links of about 10 Mbit/s with 20 to 40 members | 11014, 11037, 11098 | The limiting link is full. Control, headers and the heads of small blocks take 15% of it |
| a backlog from a start on undeclared links | 11016 | A narrow downlink stays 7 s behind for 40 s, while repairs overflow its buffer |
| narrowed paths | 11088, 11104 | Among few members, one path's loss lowers the estimates of the links at its ends. In 11104 it hits every second seed |

The model and the switches are in the commit "Keep the model of relays' queues, and the switches tried, in the history".

Status still names neither a provider's cap on packets nor a card that loses segmented sends. Control has seven more tuned numbers than before, and not fewer.
