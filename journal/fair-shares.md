# Nobody spoils or hoards anonymously

## The problem

On real nodes 100 ms apart, one member did two things to another's stream. With 10 kB/s of unverified repairs that nobody had asked of it, it raised the median
latency from 0.08 to 1.3 s, and nobody was blamed. With one block that never ended it took all the memory for live chunks, and raised it from 0.07 to 0.33 s.
Relays did not police their clients at all.

## What we chose

| | chosen (f5dc5e8) | instead of, and why; neither was built |
| --- | --- | --- |
| repairs | Only from the member that was asked, or the one asked before it. | Only the last: a late answer would be thrown away after every timeout. |
| blame | Every byte keeps its sender. False unverified bytes prove nothing, so that member must then verify what it sends us. | Treating them as lies: an honest neighbour passes on what it was given. |
| distrust | For the one stream, and for all once a third of them are spoiled. | For all at once, as before: an origin could hand garbage to each honest relay in turn, and have them all ignored. |
| memory | When it is full, a stream below an equal share pushes out the tail of the largest. | Fixed shares: one busy origin among sixty would get a sixtieth. |
| relays | One queue. Whoever sends over an equal share while it stays long for six round trips is capped. | A queue for each client: origins steer by one queue's length, and honest bursts need the whole relay. |
| requests | Each member has a small quota, and all share a pool. | A tenth of the uplink each, as before: nineteen members could ask for nearly twice all of it. |

The same two attacks now give medians of 0.08 and 0.07 s, against 0.07 without them.

## What went wrong

- **The policer caught the victim.** We first capped whoever *held* most of the queue. Once the flooder was capped, the honest client held most of what was
  still draining, and lost 2% of its chunks. It now goes by what each client sends.
- **Our first test of it could not fail.** The test node's uplink has no limit, so its estimate seems simply to have outgrown the flood. We found that by running the new
  tests on the old code.
- **A lone hoarder was within its share,** which was all of the memory. The fault simulator's adversary found that in 9 of 2,000 seeds. One share is now kept for the next stream.
- **Refusals could grind a gap to crumbs,** each of which was then asked for: 85,000 requests a second, found the same way. Now a refusal counts only for what was asked.
  We also charged a datagram for every refused request, but a node that asks in vain for its own lost stream then starved the others on a narrow link. Only tiny requests are charged so.
- **A flooder had lived off its flood.** In a network of two, the answers to its false requests had filled its real gaps. Once those were dropped as unasked, it
  never got the stream, and its peer could deliver nothing. A member that floods now gets only its small requests answered (853e2a9).
