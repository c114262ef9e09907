# H17: healthy networks missed their optimum, with cores idle

**How it showed.** Eight members at true rates, two of them with most of the uplink, carried 0.63 to 0.94 in the lab, with a p99 of up to 2.7 s. The largest uplink was half idle.
`thousand` stalled now and then. And the drawn network 88, of 72 narrow links, carried 0.70 in the simulator.

**Found by** runs of the lab and of the flow simulator. It is mended only in part.

Several rules stuck. We traced every heartbeat of every node in the lab, and timed the parts of the engine's turn.

| cause | fix | test |
| --- | --- | --- |
| **A relay's queue was an array, sorted by age.** A chunk from afar went into the middle, and moved thousands of others. So a 10 Gbit/s relay that had a queue spent 75 to 88% of its engine's thread on receiving, fell up to 700 ms behind, throttled itself to a quarter, and began again. | `RelayQueue` is a tree. | `RelayQueue.MovesNoOtherChunkForOneFromAfar` |
| **A downlink was blamed for its senders' queues.** When all uplinks are full, the few senders that a sample hears often have a short queue at once. Estimates of 5 Gbit/s sank to under half, and limited every origin. | A link that has room is not blamed for a queue that its senders may have. | `Capacity.OfADownlinkWithRoomDoesNotFallForItsSendersQueues` |
| **Receivers asked for what was on its way.** They gave a neighbour the lead of a usual round. On narrow links one datagram takes ten times as long to go round. | The lead is at least that time, at the median hub. | `Promises.CostHardlyAnyRepairsOnNarrowLinks` |
| **An uplink's estimate climbed on bursts.** Each round of a hub in `thousand` fills a sample or two, and ends before a queue convinces. Estimates of 200 Mbit/s reached 250, and dozens of members lost the same round. They heard of it only by the origin's heartbeat, 5 s later, since late hubs have no budget to tell them. | Only lasting use takes an uplink above its reading. | `Capacity.OfAnUplinkDoesNotClimbOnBurstsTooShortToShowAQueue` |
| **A limit that was set among a thousand opened slowly.** | See [H4](bug-h4-other-programs.md). | |

**Cost.** No format changes. A queued chunk takes 48 bytes more. A downlink that shrinks a little is noticed once its queue is twice as long as before. On narrow links a lost datagram is asked for later, by up to a round trip.
An uplink that is wider than declared is not found out by bursts alone.

## Runs

`two-large-relays`, seed 1, on fresh machines of 32 cores with 340,000 to 390,000 signature checks a second. Variants were switches in a trial build, and the last two rows had `--warmup 10 --measure 20`.

| | share | p99, ms | the least estimate of a 5 Gbit/s downlink |
| --- | --- | --- | --- |
| `311cbd6` | 0.69 · 0.78 | 1,050 · 1,350 | not traced |
| with a first fix of H4 | 0.82 · 0.77 | 851 · 1,750 | about 2.5 |
| and the relay's queue | 0.79 | 503 | 2.2 |
| and the downlink's estimate | 0.81 · 0.89 | 573 · 412 | 5.0 |

The last row also had a stricter rule for an uplink's climb, which did not do what it should, and was left out. In the first of its runs, and in the row before, the machine's host withheld a core.

Later runs were on five more such machines, whose hosts often withheld cores. A star marks a run that the lab called invalid. With the fixes above, at full length, and untraced:

| | share | p99, ms | the largest uplink's use |
| --- | --- | --- | --- |
| `two-large-relays`, five runs | 0.855 · 0.893 · 0.894 · 0.855 · 0.886 | 488 · **885** · 453 · 592 · 492 | 0.77 · 0.84 · 0.86 · 0.77 · 0.83 |
| `five-continents` | 0.937 | 313 | 1.00 |
| `true-rates` | **0.780** | 578 | 0.52 |

`true-rates` misses there without these fixes too. Shortened and in turn, while the host withheld up to 3.5 cores, it had 0.53 · 0.73 · 0.71 before them and 0.68\* · 0.75 · 0.72 after;
its p99 was 1,216 · 444 · 451 ms and 1,589 · 422 · 876 ms. On another machine `55816de` had 0.909 and 473 ms, and 0.806 and 1,027 ms in `two-large-relays`.

| `thousand`, none refused | seed, load | p99, ms | at most, ms | idle cores |
| --- | --- | --- | --- | --- |
| `311cbd6` | 1, whole | 3,379 | 4,601 | 1.4 |
| all but the fix of the climb, traced | 1, whole · 2, whole · 3, 0.6 | 1,067 · 1,009 · 837 | 9,006 · 6,347 · 5,827 | 1.8 · 1.6 · 3.0 |
| with it, traced | 2, whole · 3, 0.6 | **2,684** · 572 | 3,227 · 718 | 1.8 · 2.8 |
| with it | 1, whole | 775 | 1,740 | 2.3 |

`55816de` had had a p99 of 3.8 s where `311cbd6` had 2.5, and we suspected the fixes between them. But `311cbd6` varies as much by itself, and in the trace no node was ever overdue.

### What did not help

Variants of `two-large-relays` in trial builds. The first three rows are at full length. The others were shortened, and their tracing itself probably took a sixth of the largest relay's thread, so compare them only with each other.

| | share | p99, ms |
| --- | --- | --- |
| none | 0.906 · 0.504\* | 523 · 1,992 |
| no limit on a late host's output | 0.902 | 504 |
| that limit from 20 ms in place of 5 | 0.855 | 1,027 |
| none, shortened | 0.503\* · 0.640 · 0.515 · 0.854 | 2,521 · 733 · 506 · 607 |
| sending ahead despite a loss behind a long queue | 0.459\* · 0.833 · 0.862 · 0.865 | 1,049 · 799 · 423 · 495 |
| always sending ahead, and no limit | 0.676\* · 0.876 · 0.867\* | 1,248 · 1,301 · 1,135 |
| the fix of the climb | 0.707 · 0.841 · 0.824 | 877 · 556 · 445 |
| that, and always sending ahead | 0.411\* · 0.705 · 0.858 | 3,079 · 417 · 548 |
| that, and never sending ahead | 0.848 · 0.782 · 0.666 | 496 · 681 · 584 |
| that, and at most 2 MB in a turn | 0.751 · 0.768 · 0.763 | 1,197 · 1,031 · 943 |
| the same, and no limit | 0.806 · 0.769 · 0.500\* | 614 · 1,235 · 2,126 |

## Two origins far from all their relays

They carried 0.86 in the simulator, with the relays' uplinks an eighth idle. This is the network of [H6](bug-h6-unused-uplinks.md), undisturbed.

**Cause.** Each relay's queue swung between nothing and 140 ms. An origin gives a chunk to the relay that will be soonest, and took the queue in the last receipt at its word. That moved about as much away from a relay as its queue held,
a round trip late, and both origins did so together. We had suspected the limit on first hops' lead over a round, but without it the share was 0.859.

**Fix.** In a full network an origin expects the relay's usual queue, the more so the farther away the relay is. The grant still answers to the latest queue, and a penalty counts in full.
Leaving the queue out of the choice cured the swing too, but took the p99 of `five-continents` to 328 ms.

| simulated, one run each: share; p99 in ms | before | after |
| --- | --- | --- |
| the two origins | 0.862; 402 | 0.947; 292 |
| the same, with 200 ms between all | 0.865; 412 | 0.947; 304 |
| `five-continents` | 0.940; 295 | 0.940; 296 |
| `true-rates` | 0.955; 284 | 0.955; 284 |

**Test.** `Promises.HoldForTwoOriginsFarFromAllTheirRelays`. **Cost.** No format changes. When a far relay's queue jumps, only its grant steers chunks away at once.

## What is left

**The largest relay's one thread.** `two-large-relays` keeps the fourth promise in none of the five runs. All other uplinks are full. At 1.1 GB/s the engine's thread runs for 60% of the time and waits for a core for 25%,
although eight cores are idle on average. Without the host's limit it carries no more, so we found no further rule that sticks. A host that withholds a few cores halves the share.
In `true-rates` on those machines it waits for as long as it runs, and the share stays at 0.71 to 0.78. Tolerating 20 ms of lateness in place of 5 gave 0.78 against 0.71, but a p99 of 574 ms against 370, so we did not keep it.

**`thousand` fills the machine.** With under three cores idle, its hubs are at times late by seconds: for up to half a minute when the load begins, and once by 1.6 s in the scored period. A lost tail still waits for a heartbeat while they are late.
The stalls of 10 and 14 s at the end of the load did not recur. The lab asks all nodes for their status at once just then, which may have been the cause.

**Small batches cannot reach 0.9.** The optimum counts payload, but every member must also receive each batch's signature of 64 bytes. Network 88's batches have 554 bytes on average, which leaves 0.896 before any header.
Blocks' headers and heartbeats take a fifth of its uplinks besides, and one datagram takes two thirds of a round trip to reach all its members.
