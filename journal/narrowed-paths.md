# Narrowed paths, and what else breaks the promise

All figures are **simulated**, from one run each. A number such as 71118 is a network of `tallyrun-sim random`, and a p99 is in its largest round trips, of which two are promised.

## The problem

Of seeds 71001 to 71160, 77 are saturated and lose at most 1%. We played the 57 cheapest on 0.6.0, and **32 kept the promise**. Three had a p99 of over nine, and two of those had a narrowed path.

## A loop in repair

**The cure is not in the product.** It is the commit "Give a holder on a sound path the time to answer". Beside this release's changes to catching up, it took
`Bystanders.KeepTheirRateBesideOneThatIsCutOffAgainAndAgain` to 0.947, under its bound of 0.95. We have not traced that.

The receiver behind such a path fetches much, and so asks far holders too. A near neighbour then says that it has those bytes, which hastened a second request before the far answer could have come.
Each second request counted as a time-out of the first holder. So all holders seemed busy though none refused, ever farther ones were asked, and the backlog grew.

| share; p99 | 71118 | 71034 | 72004 | 72134 | 71154 | mean of eleven, counting none above 5 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | 0.878; 17.2 | 0.885; 10.3 | 0.796; 8.9 | 0.867; 3.3 | 0.852; 2.0 | 0.913; 2.95 |
| ask again as soon, but count no time-out | 0.881; 2.6 | 0.865; 13.6 | 0.825; 8.3 | 0.868; 3.3 | 0.849; 2.3 | 0.914; 2.73 |
| every holder gets the time to answer | 0.894; 2.4 | 0.881; 8.4 | 0.819; 7.4 | 0.870; 2.3 | 0.854; 2.4 | 0.917; 2.57 |
| **only one whose path has lately lost nothing** | 0.894; 2.4 | 0.890; 4.3 | 0.819; 7.4 | 0.870; 2.3 | 0.857; 2.7 | 0.918; 2.54 |
| and no second holder while much is fetched, and a quicker circuit breaker | 0.898; 2.4 | 0.911; 4.8 | 0.841; 6.3 | 0.871; 2.9 | 0.861; 2.3 | 0.924; 2.82 |

Whether the loop catches is partly chance: after other changes of this release, 71118 stayed under four without the cure. The collapses shrink, but most of these networks still miss. In 71034 the path carried two fifths of all that its receiver gets, and two neighbours must make that up. That needs [a plan that knows paths](lazy-push.md#what-is-still-missed).

## What is not mended

| kind | networks | what we measured |
| --- | --- | --- |
| overhead on links of 5 to 40 Mbit/s | 71028, 71088, 71134, 71154 | Shares of 0.85 to 0.90 with under 3% idle. Headers take 4.8 to 6.5%, control 2 to 3.4 and blocks' heads 1 to 3. In the last three, no kind of control frame has over 1.5% of a downlink. |
| a downlink is the limit | 71046, 71059, 71066 | Headers and control take 9 to 12% of it. Votes, receipts and announcements often come in datagrams of their own. |
| long pauses between bursts | 71106 | It offers for 1 s in 4, and a batch waits for at most 2. So its busiest origin can have three quarters of a rate that the optimum takes for steady. |
| a full downlink overflows | 71003, 71045, 72436 | Origins that wake take 3% of it each, and repairs get a tenth. See below. |

On 27 networks with a narrow downlink or symmetric links:

| | mean share | mean p99, counting none above 5 | keep the promise |
| --- | --- | --- | --- |
| with that cure | 0.915 | 2.17 | 12 |
| repairs get a fifth | 0.916 | 2.06 | 13 |
| and all that wake share 30% of the downlink | 0.916 | 1.88 | 14 |

That took 71003 from 9.1 to 2.1, but 73094 from 1.8 to 9.8, and cost a light network with bursts two points. With it, the first 57 had 28 that kept the promise, beside other changes of this release. We left it out.

## Large batches

In `big-batches`, cut to 8 s and 8 s, the last chunk of the slowest blocks nearly always waited for 200 to 300 ms at a relay in South America. We guessed that a steep price on a wait that threatens the promise would cure that.
Five settings gave a p99 of 2.02 to 2.17, for 2.09, and each a later median.

The switches are in the commit "Keep the probes of sixty members' waits in the history".
