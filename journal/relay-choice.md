# Near relays, and each chunk to the one that will be soonest

## The problem

Any split of a stream that fits the relays' capacities gives the same throughput, so the choice is about latency. It has two
parts: which relays get a share, and which of them gets the next chunk.

## First, a spike

A throwaway multicast (commit 66a9703) ran `five-continents` at 90% load over an emulated network, knowing the true capacities.
One run each. Nearest first had a p99 of 413 ms. In proportion over all relays it was 833 ms with chunks that took 60 ms to fan
out, and 563 ms with 20 ms. But on `busy-few`, at only 60% load, nearest first took 569 ms, probably because a 20 Mbit/s site
fanned out its own batches. That suggested predicting each chunk's arrival.

## Then, in the product

- **Near**: a few relays, by distance and [price](relay-prices.md). **All**: every relay, in proportion to its spare capacity.
- **Predicted**: the least sum of our backlog there, its queue, its distance to its last peer, and its price. **By turns**: smooth
  weighted round robin over the grants, which follow the relays' queues. **Shares alone**: the same, without that feedback.

All figures are **simulated** (`tallyrun-sim`, packet by packet, without disks or CPU limits). Several numbers in a cell are
seeds 1, 2, 3; "-" was not run. "Random N" is `tallyrun-sim random --seeds N --print`. The alternatives are in commit 0b1c898
(`--trial`, `multicast/trial.h`). They were measured on top of e9fc88c, a little earlier, so a rerun will differ slightly.
[Every run](trade-off-runs.csv) is listed, with throughput and fairness. None had a violation.

p99 in ms (in `stalled-relay`, the bystanders'):

| | near, predicted | near, by turns | near, shares alone | all, predicted | all, by turns |
| --- | --- | --- | --- | --- | --- |
| five-continents | 353 | 357 | - | 422 | 422 |
| busy-few | 280 276 279 | 299 297 304 | - | 373 | 377 |
| stalled-relay | 345 362 346 | 427 439 437 | - | - | 473 |
| eight | 340 344 346 | 350 349 353 | 2228 3085 2994 | 343 346 344 | 350 355 348 |
| random 2 | 105 | 116 | 147 | 104 | 146 |
| random 4 | 174 | 208 | 207 | 225 | 250 |
| random 18 | 178 | 176 | 174 | 187 | 187 |

The median, in ms:

| | near, predicted | near, by turns | near, shares alone | all, predicted | all, by turns |
| --- | --- | --- | --- | --- | --- |
| five-continents | 260 | 259 | - | 308 | 309 |
| busy-few | 180 180 178 | 194 194 193 | - | 236 | 291 |
| random 4 | 144 | 150 | 147 | 146 | 212 |

Throughput differs by about a hundredth of the optimum at most.

## The choice

Near and predicted. It is the best or within 4 ms of it on every row above.

- Nearness is worth 70 to 100 ms among sixty sites, and nothing among eight, where nearly every relay is needed.
- Prediction is worth little at saturation, where every queue is held at its target anyway, and 10 to 90 ms when there is room.
- Feedback from the queues matters most. Without it, a share that is slightly too large fills a queue for seconds.

It has a cost: a predicting origin leans on its best relay, so a stall there hits more of its stream. On random 4 with
[stalls](stalled-relays.md), turns gave the bystanders a p99 of 305 316 285 ms, and prediction 558 518 415 ms.

## Wrong guesses

- The spike's first proportional run had a p99 of 1,602 ms, because all origins visited the relays in step. The turns here are
  dithered, and with small chunks and feedback, proportional keeps the promise easily. The spike had made it look worse than it is.
- Prediction at first ignored prices, and then it **lost** to plain turns: on top of 08a7c67, `stalled-relay` had a bystanders'
  p99 of 611 611 544 ms against 472. With prices counted, and relays' loads kept closer together (f888ac9, 7c19011), it wins.
