# H17: healthy networks missed their optimum, with cores idle

**How it showed.** Eight members at true rates, two of them with most of the uplink, carried 0.63 to 0.94 in the lab, with a p99 of up to 2.7 s. The largest uplink was half idle.
`thousand` stalled now and then. And the drawn network 88, of 72 narrow links, carried 0.70 in the simulator.

Several rules stuck. We traced every heartbeat of every node in the lab, and timed the parts of the engine's turn.

| cause | fix | test |
| --- | --- | --- |
| **A relay's queue was an array, sorted by age.** A chunk from afar went into the middle, and moved thousands of others. So a 10 Gbit/s relay that had a queue spent 75 to 88% of its engine's thread on receiving, fell up to 700 ms behind, throttled itself to a quarter, and began again. | `RelayQueue` is a tree. | `RelayQueue.MovesNoOtherChunkForOneFromAfar` |
| **A downlink was blamed for its senders' queues.** When all uplinks are full, the few senders that a sample hears often have a short queue at once. Estimates of 5 Gbit/s sank to under half, and limited every origin. | A link that has room is not blamed for a queue that its senders may have. | `Capacity.OfADownlinkWithRoomDoesNotFallForItsSendersQueues` |
| **Receivers asked for what was on its way.** They gave a neighbour the lead of a usual round. On narrow links one datagram takes ten times as long to go round. | The lead is at least that time, at the median hub. | `Promises.CostHardlyAnyRepairsOnNarrowLinks` |
| **A limit that was set among a thousand opened slowly.** | See [H4](bug-h4-other-programs.md). | |

**Cost.** No format changes. A queued chunk takes 48 bytes more. A downlink that shrinks a little is noticed once its queue is twice as long as before. On narrow links a lost datagram is asked for later, by up to a round trip.

## Runs

`two-large-relays`, seed 1, on fresh machines of 32 cores with 340,000 to 390,000 signature checks a second. Variants were switches in a trial build, and the last two rows had `--warmup 10 --measure 20`.

| | share | p99, ms | the least estimate of a 5 Gbit/s downlink |
| --- | --- | --- | --- |
| `311cbd6` | 0.69 · 0.78 | 1,050 · 1,350 | not traced |
| with a first fix of H4 | 0.82 · 0.77 | 851 · 1,750 | about 2.5 |
| and the relay's queue | 0.79 | 503 | 2.2 |
| and the downlink's estimate | 0.81 · 0.89 | 573 · 412 | 5.0 |

The last row also had a stricter rule for an uplink's climb, which did not do what it should, and was left out. In the first of its runs, and in the row before, the machine's host withheld a core.

## What is left

**The largest relay's one thread.** At 1.1 GB/s it runs for 55 to 65% of the time, and waits for a core for most of the rest, although eight cores are idle on average. Its lateness is then truly its own, and the limit holds it there.
In `true-rates` on those machines it waits for as long as it runs, and the share stays at 0.71 to 0.78. Tolerating 20 ms of lateness in place of 5 gave 0.78 against 0.71, but a p99 of 574 ms against 370, so we did not keep it.

**Small batches cannot reach 0.9.** The optimum counts payload, but every member must also receive each batch's signature of 64 bytes. Network 88's batches have 554 bytes on average, which leaves 0.896 before any header.
Blocks' headers and heartbeats take a fifth of its uplinks besides, and one datagram takes two thirds of a round trip to reach all its members.
