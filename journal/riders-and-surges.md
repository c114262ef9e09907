# Why half of all full networks missed the promise

All figures are from the flow simulator, with committed readers, and from one run each. A number such as 7020 is a network of `tallyrun-sim random`. A p99 without a unit is in the network's largest round trips (RTT), of which two are promised.
To try options we cut networks to about twelve seconds, declared their links and left their events out. The tail of one small network varies by a factor of two from seed to seed, so we went by means.

## The problem

We played 82 of the seeds 7001 to 7120 on 0.4.0, the cheapest first, and sorted the misses.

| kind | how it shows | examples |
| --- | --- | --- |
| overhead on narrow links | a share of 0.79 to 0.90 with no idle time. Headers take 4.5%, control up to 11%, and the heads of blocks up to 4.6% | 7011, 7017, 7020, 7042, 7083 |
| a downlink is the limit | the same overhead, a few percent idle, and loss where origins surge | 7008, 7010, 7087, 7113 |
| a short RTT with many members | a p99 of 2.0 to 2.4, of which the votes' way is 0.5 to 0.6 | 7011, 7051, 7092 |
| a shallow buffer behind jitter | the estimate stays above the link | 7012, 7054 |
| the trial of undeclared links | a p99 of 40 to 90 | 880011, 8017, 8082 |
| narrowed paths, heavy loss | a p99 of 2.2 to 4 | 7061, 7112 |

The first is by far the largest. In 7020 a count of every frame gave votes 8% of the uplinks, lazy push 1.1, receipts 0.9, announcements 0.8, probes 0.8 and heartbeats 0.5. A third of all that was the headers of datagrams with no data.

## What each change gains by itself

| change | where | share | p99 |
| --- | --- | --- | --- |
| a block spreads over fewer relays | 14 narrow networks | 0.886 → 0.887 | 1.85 → 1.87 |
| a full network's blocks may be 3 times as large (we took 2.5) | the same | 0.886 → 0.893 | 1.85 → 1.89 |
| receipts ride on rounds, and no round begins a chunk for a sliver | 10 of them | 0.885 → 0.890 | 1.92 → 1.91 |
| the same, and a round leaves 96 bytes for riders (we took 104) | the same | 0.885 → 0.898 | 1.92 → 1.93 |
| a surge takes a third of the narrowest downlink's free room | 12 with such a limit | 0.918 → 0.909 | 2.74 → 1.73, counting none above 4 |
| padding tries undeclared links | 880011; 8017; 8082 | 0.67; 0.85; 0.63 → 0.91; 0.90; 0.93 | 39; 53; 92 → 1.4; 1.2; 1.4 |
| any queue confirms a reading from heavy loss, and an idle link falls only by half | 14 undeclared ones, 7 to 11 s after the start | 0.812 → 0.823 | 2.53 → 2.44 |
| two readings just after a fall do not make a policer | the same | 0.823 → 0.840 | 2.44 → 2.54 |
| the paths' loss may double only up to 3% | 13 shallow or policed ones | 0.904 → 0.907 | 2.98 → 2.75 |
| a small relay keeps to one client | a quarter of `two-hundred-full`, two seeds | 0.893 → 0.900 | 1.98 → 1.92 |
| a late host's lost time counts whatever waits | `HostsThatWaitForACore.FindTheirUndeclaredLinksInSeconds`, ten seeds | 0.83 to 1.13 → 1.09 to 1.24 | |

The queues' target went from two fan-outs of a datagram to 1.5. On ten narrow networks, 1.3 gained 0.08 RTT and cost 0.4 points.
`two-hundred-full` would be better off with 1.75. That is not in, since `AnOrigin.GoesOnServingOnOverloadedLinksThatDropWithoutQueueing` then fails, for [a cause in repair](#what-is-left).

### The trial of undeclared links

[The receiver floor](the-receiver-floor.md) is a tenth of what the links could carry. A slow receiver keeps undeclared links from ever being full, so after 60 RTT they counted as unlimited, and it was left behind.
That did find the links, in a second. But an honest member then needed up to half a minute to catch up. It took only a demand of ten times its downlink.
Now the members first send each other padding, which nobody has to fetch again. The old rule stays for links that show no limit even then.

### Surges

Relays' queues tell of full uplinks within half an RTT. A full downlink is told of only in heartbeats. Each origin's allowance is the room that the others leave, so two that woke together took it twice.
Half of the room, for a third, gave 2.13. The price is paid by few origins with long bursts in a full network: 8180 fell from 0.74 to 0.70.

## What failed

| we guessed | what happened |
| --- | --- |
| Shorter queues cost no share. | 0.6 of the target gave `five-continents` 18 ms for 0.8 points, and twenty narrow networks 0.06 RTT for 0.3. As many then kept the promise. |
| Small relays should have longer queues than large ones. | The same curve of share against delay as a longer target. So was handing chunks back sooner. |
| A link may not get used to over 1% of loss until yielding has proved in vain. | Policed and jittery networks went both ways, and one collapsed. |
| Take a downlink's reading back when many senders' uplinks have just fallen. | It cured 7020, and made a downlink that really was narrow overflow again (8078: 1.7 → 6.0). |
| Drain a downlink by its losses as well as by its queue. | Eight of fifteen had a shorter tail, two a much longer one, and the share fell by 0.6 points. |
| Announcements in datagrams of their own keep a full downlink overflowing. | Without them the share stayed, and the p99 rose. |
| Bound bursts and trains by the narrowest downlink. | Nothing, once surges were bounded. |
| Suspect a lost first hop in half the time. | 0.06 RTT, for a point of share in second copies. If no first hop were ever lost, six lossy networks would gain only 0.14. |
| `big-batches` needs another spreading, or another target. | Four settings gave 2.20 to 2.44, for 2.15. |

We did not build the choice of relays by the time to a commit. It needs every voter's round trip to every reader, for [19 ms](shortening-a-commit.md#wrong-guesses). The farthest round trips, which heartbeats have, rank Europe and North America the wrong way round.

## The result

Of the seeds 9001 to 9100, which we had not looked at, we played the 75 with at most 40 members and 1,300 Mbit/s of traffic. 65 of them lose at most 1%.
The new build also has bundled votes, the new catching up, and all the syncs that 0.4.0's simulator left out.

| | 0.4.0 | now |
| --- | --- | --- |
| saturated: keep the promise, of 38 | 22 | 24 |
| their mean share; mean p50 | 0.903; 1.41 | 0.913; 1.36 |
| over four round trips, of all 75 | 9007, 9095 | 9034, 9095 |
| light: keep the promise, of 27 | 25 | 24 |

**The aim of nine in ten is far off.** Narrow networks gain up to eight points, but most that missed still miss, by less. With three other seeds, the tails of 9005, 9019 and 9049 went both ways. That of 9034 was longer in three runs of four.

The shipped scenarios were cut short, and all but the first ran before votes were bundled.

| scenario | warm-up; scored, s | share | p50; p99, ms | aim |
| --- | --- | --- | --- | --- |
| `five-continents` | 6; 5 | 0.937 (0.4.0: 0.929) | 360; 459 (408; 498) | 0.93; 330; 420 |
| `real-map`, with a target of 1.75 | 6; 5 | 0.931 | 428; 504 | met |
| `lossy`, likewise | 6; 5 | 0.921 | 396; 486 | met |
| `big-batches`, likewise | 6; 8 | 0.915 | 501; 645 | 600 |
| `policers` | 20; 12 | 0.893 | 472; 672 | 0.87; 600 |
| `two-hundred-full`, before small relays kept to one client | 40; 10 | 0.887 | 445; 596 | 0.92; 550 |
| the same with that, and a target of 1.75 | 40; 10 | 0.900 | 440; 603 | |

What was built lies between the last two rows, and was not run. The busy origins of `two-hundred-full` still bear the overhead: in the first of them they had 0.70 of their rates.
That follows from max-min fairness, since the others want less than their share. They would have 0.80 at a share of 0.92.

## What is left

Reordering and the starved gap [have since been mended](slow-relays.md).

- **Narrowed paths** are now the worst kind (9034; 9095, with 18 round trips; 7113). Repairs take up to a fifth of the uplinks meanwhile. We did not trace them.
- **Reordering passes for loss.** It starts announcements and parity, and where one member's paths reorder by 30 ms, 5.6% of the uplinks carry second copies and the share is 0.85. The others take the depth from their own uplinks' jitter, and so do not see it. A class that takes it from the probes of the paths that reorder is written, but not wired in.
- **Under heavy loss, one gap that fails often stops the fetching of its stream** for seconds, which an origin reports as `NOT_REPLICATED`. So the test above fails at about one rate of the links in ten, with or without these changes. We read this cause from the code.
- A provider's cap on packets and a card that loses segmented sends were not worked on, and status names neither.
- Control has a few more tuned numbers than before, and not fewer.

The switches of these experiments are environment variables, in commits whose subjects begin with "Experiment".
