# Making the control system predictable

## The problem

The multicast worked, but nobody could retune it. At c2a3ccd sixteen classes held the shared `Context` and could write all of it. Nine files
wrote `Peer`, and six the node's own report, so the answer to "what will this node say?" depended on the order of calls. Twelve includes ran
against the order of the folders. There were 367 bare numbers and 61 multiples of the round trip outside `timing.h`. And the words were our
own: horizon, stamp, mould, courier.

## How we knew that nothing changed

The flow simulator is deterministic. After each step we compared its whole output, with `--trace --sites`, on four networks: `eight`; `eight`
with a fall of an uplink and of a downlink, a pause, a crash and a cut; the same with 10 ms buffers, loss and jitter; and 108 members with hubs. It
stayed the same, byte for byte, through the renaming (2e94ee4), the naming of numbers (e0dc55a) and the change of owners (7d3019b). That forbade some
tidying: the parts still share one random generator, since a generator for each would have changed every draw.

## Who may write

| option | why, or why not |
| --- | --- |
| Every part returns all its effects, as `Multicast::poll` does | Not built. Each received chunk would return a list, and an accusation would take effect a poll late, which changes behaviour. |
| Each part owns its piece of `Peer`, and readers hold the owners | Not built. Nearly every part reads liveness, reports and round trips, so all would depend on `Heartbeats` and `Links`. |
| A const `Context`, and narrow ways out | Chosen. Decisions are returned (`Plan`, `RelayPlan`, `NetworkSurvey`, `LinkReport`). Frames, actions and counts go into an `Outbox`. Accusations go through `Conduct`. `Peer` is made of pieces, and a writer is handed only its own. |

The report is now built whole, in one function, whenever something in it may have changed. Parts that read the node's own state read that report.

## Three changes of behaviour

All figures are from the flow simulator: the share of the optimum, and the p99 in ms.

**`Aim` is gone** (1e30e13). It restarted a link lower after each overflow, down to 85%, for the sake of [shallow buffers](measuring-capacity.md).
We expected a clear gain without it. It was mostly a draw, and one run was worse.

| network | with | without |
| --- | --- | --- |
| `eight`, 5 ms buffers, seeds 1 to 3 | 0.857, 0.854, 0.859 | 0.857, 0.842, 0.862 |
| `eight`, 10 ms buffers | 0.926, 0.927, 0.924 | the same |
| `eight` with faults, 10 ms buffers, loss and jitter | 0.744, 0.734, 0.710 | 0.756, 0.752, 0.753 |
| `five-continents`, 10 ms buffers, 15 s | 0.939, p99 376 | the same |
| the same at a tenth of the rates | 0.825, p99 3,445 | 0.814, p99 3,551 |
| `narrow-downlink`, 10 ms buffers, a tenth of the rates | 0.766, p99 467 | 0.790, p99 490 |

**A relay's penalty is apart from its queue.** After a collapse a relay reported a queue that was 1.2 round trips too long, to repel origins.
Receivers read the same figure, and waited that much longer before they asked for anything. Receipts and reports now carry both, at two bytes
each, and only origins add them up. We expected lower latency after a collapse, and found no difference that five seeds can show. Probably receivers seldom wait for that timer, since such a relay announces what it has sent. The change stays because the figure now means what it says.

| network | as one figure | apart |
| --- | --- | --- |
| `eight`, an uplink falls by two thirds: p99, seeds 1 to 5 | 561, 653, 779, 736, 652 | 606, 741, 708, 722, 641 |
| `eight` with faults: share | 0.785, 0.638, 0.787, 0.789, 0.712 | 0.788, 0.776, 0.787, 0.769, 0.784 |
| `five-continents`, an uplink falls from 200 to 60 Mbit/s | 0.940, p99 374, worst 567 | 0.942, p99 366, worst 609 |

The penalty itself earns its place. Without it, the p99 after that fall on `eight` was worse on all of eight seeds: 627 to 827 ms against 606 to 741.
Below the optimum it was worse on seven of eight, and behind 500 ms buffers on six.

**A muted member finds a restored downlink sooner.** Those two bytes made `Promises.HoldForTheOthersWhileOneDownlinkIsBelowTheFloor` fail: a member
whose downlink returned from 0.4 to 60 Mbit/s had not caught up when the run ended. The bytes had only changed the draws; before them, three of
eight seeds failed too. The estimate's growth is bounded for each reaction, and a downlink's reaction was always taken as a heartbeat and a round trip.
A muted member pulls all that it gets, so its reaction is one round trip. The latest batch now takes 28 to 34 s over eight seeds, against 35 s to more than the
run. Doing the same for every member that is catching up gave 26 to 33 s, but moved the results of other networks both ways, so we left it out.

## What it cost

Lines. A named number with its reason, a class with its own header, and a comment that an outsider can read are all longer than what they replaced.
The three folders went from 8,291 lines to about 9,400. About 550 of the new lines are the
[limits on slow and greedy members](../docs/limits.md#slow-and-greedy-members), which came at the same time.
