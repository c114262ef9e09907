# Prices instead of a global plan

[Queues have since replaced these prices](queues-as-prices.md). The last commit with them is 3ff14894.

## The problem

Fair rates need only each member's links and demand. Relay shares need more: to send each stream through *near* relays, the
starting design had every node solve one transportation problem over all pairs. That takes all n² round trips at every node, the
same at every node, and a solver that does not jump when two of them swap places. At 1,000 members it fits neither the control budget
nor 10 ms. We did not build it.

## What we chose

Each origin weighs the relays it knows by `spare capacity * exp(-cost / softness)`, where the cost is the time through that relay to its
last peer plus the relay's **price**. Each relay raises its price while more is planned through it than through the others. That is
Sinkhorn's iteration, with the rows solved by origins and the columns by relays. It is O(n) at each node, needs only the node's own round
trips, and changes smoothly with its inputs.

Prices are slow, and need not be right. Between plans, an origin's grant on each relay is its planned part, divided by how overbooked the
relay is, times `exp((target - queue) / response)`. The grants add up to the admission rate. So a relay with clients is never idle, and
wrong prices cost fairness but not throughput.

## What it took

All figures are from the flow simulator, one run each.

| step | what we saw | what changed |
| --- | --- | --- |
| First version (aa8232d) | Share 0.96, which is above what headers allow. | Nodes had admitted without limit while they heard nobody, and the backlog drained into the scored period. The true figure was 0.92. |
| Prices could not go below zero | Worst origin 0.857. Mid-sized relays stood unbought, and their own origins took the surplus. | When the network is full, prices float, so that an idle relay can undercut: 0.905 (e00056c). |
| Each origin kept its best twelve relays | At 75% load, 35% of the traffic moved every second. All origins took up and dropped the same relay together. | A fixed private taste for each pair, a smaller step, and a band in which prices rest: 2%, and worst origin 0.931 (1ad3689). |
| A relay with little to spare copied the mean price | On a random network, one origin got 0.65 of its rate: it undercut its neighbour and bought from itself. | Every seller has its own price: 0.95 (583eef1). |
| Plans were replaced when 2% better | With a downlink as the limit, churn was 0.033. | Shares follow the ideal with slack, like a loose gear: 0.002 (b908d72). |
| Chunks went to the soonest arrival, price aside | At 75% load everybody favoured the best-placed region: p99 560 ms. | The price counts for each chunk too (418 ms), and an origin takes only a third of a relay's slack unannounced: 347 ms (f888ac9). |
| One response time for all | With batches up to 128 KiB, half a second of a stream each, the share was 0.845. | A swing that our own block explains is answered gently, and long blocks spread wider: 0.912 (e05da65). |

Doubling the weight of a relay's last reported queue seemed the obvious cure for the herding. It made p99 worse, from 402 to 437 ms.

The queue target was then a quarter of the largest round trip. A sixth gave a share of 0.92 with p99 about 325 ms; a quarter gave 0.94 with 360.

## One origin far busier than the rest

We drew 228 members with uplinks of 12 to 400 Mbit/s at 55% load, to see whether the host controller gives goodput away. The share was 0.73, but in the simulator, with unlimited CPU.
One origin offered 45% of the load. It planned three quarters of that through two relays that could carry a sixth, while the far ones idled: prices move by 8 ms a heartbeat at most, and it uses twenty relays at most.
Those two then policed it, and stopped counting its plan, so their prices stood still. Counting a policed origin's traffic gave only 0.78.

An origin needs no price to know that it fills a relay by itself. Now the cheapest relays count alike until they have 1.5 times its stream to spare, and none of those is cut off.

| simulated; p99 in round trips, geometric mean | seven networks with a busy origin | eighty drawn ones |
| --- | --- | --- |
| before | 1.48 | 1.20 |
| room for 1.3 times the stream; for twice | 1.22; 1.15 | 1.21; 1.23 |
| a logistic curve in place of the sharp limit, for twice | | 1.25 |

## Where it is weak

Batches of up to 128 KiB at that scale only just kept the promise, with a p99 of 560 ms, until [long blocks spread wider](where-batches-wait.md). [Other networks](unseen-workloads.md) showed more.
