# Switching each mechanism off

## The problem

The multicast had gathered 45 adaptive mechanisms, each added to cure one run. Later cures may have made earlier ones useless, and nobody could say which.
[The table](#what-each-mechanism-is-worth) is the result. This is how it was made, and what it does not show.

## The method

An uncommitted build gave each mechanism an off switch. It was the multicast of `c2a3ccd`, with the simulator and scoring of `c38f70e`. So the figures
are from before the refactoring whose names the table uses. Most switches skip one function. Without `Gate::admission` only memory held an origin back;
without `Grants::unclaimed_part` an origin took its whole allowance unannounced; without `Grants::quickest` chunks followed the grants alone; without
`chunk_patience` the wait was one round trip; without `BufferDepth` any buffer counted as deep; and without the election every member was a hub.

1. **A sieve.** Each switch ran the tests of `measure`, `plan`, `multicast`, `engine` and both simulators, 200 seeds of the fault simulator, and 23 scenarios: all but
   `thousand`. Large ones were shortened, mostly to 10 s of warm-up and 10 to 30 s scored, or to just past their events, and `full-rate` and `true-rates` ran at a twentieth.
   They had one seed, against six with everything on; the four small ones had five. Eight switches, whose effect was certain or needs real processes, ran fewer scenarios.
   A seed repeats exactly, so equal output proves that a mechanism never acted.
2. **Confirmation.** One scenario that had got clearly worse was run on four more seeds. That mattered: on one seed `restrain_hampered` doubled the share of `misinformed`,
   and `live_expected` took 48 ms off `narrow-downlink`. On five, both were noise.
3. **A network made for it**, where the sieve found nothing: variants of `eight` on 20 seeds, and 4,000 more seeds of the fault simulator.
4. **Real processes** for a late host: `eight --scale 8` for 15 s in the lab, on machines of 8 cores beside 24 busy loops. Six machines had buffers of 50 ms and six of 10 ms,
   and each ran all variants in a random order.

That was about 4,900 runs. [mechanism-runs.csv](mechanism-runs.csv) has those behind the table's medians. Its variants are:

| name | what it is |
| --- | --- |
| `eight-bell` | 20 ms of jitter; every site offers 5 kB/s, and 1 MB/s from 5 s on |
| `eight-fall`, `eight-policed` | site 0's uplink falls to 13 Mbit/s at 3 s, for 8 s; the same from 2 s to the end, with buffers of 1 ms |
| `eight-one-path`, `eight-two-paths` | every site offers 0.22 MB/s; from 1 s on, site 4's path to site 0 carries 1 Mbit/s, or its paths to sites 0 and 1 carry 0.5 |
| `eight-two-narrow` | sites 0 and 1 have downlinks of 7 Mbit/s, and offer 1 MB/s |
| `full-rate-faults` | at a tenth, with 0.1% loss; site 0 pauses for 1 s at 2 s, and site 1 is dead for 2 s at 9 s |
| `stalled-relay-fall` | in place of the pauses, the uplinks of sites 0, 1 and 18 fall to 40 Mbit/s |
| `rough-core-no-mtu` | without the sites' smaller MTUs, behind which that code delivered nothing |

Three rows are not in that file. Beside TCP, the share was 0.804 · 0.811 with `CrossTraffic` and 0.722 · 0.731 without. For `judge_host` the simulator was patched
so that one site stored slowly: p99 399 to 466 ms with it, 18.6 to 18.9 s without. With `Respread` the slowest batch took 10.9 to 12.1 s, and without it 12.0 to 24.1 s.

## What went

- **`Aim`** made no clear difference anywhere, [as was found separately](control-owners.md).
- **Shedding far-ahead bytes once a heartbeat** never acted: the output of all 35 simulated networks was the same without it, and no test or seed failed.
  It had once cut [a catch-up in the lab](streams-of-bytes.md#a-wrong-guess) from 235 to 13 s. A chunk that finds no room now pushes such bytes out itself
  (`Reassembler::push_out_for`), so it was removed. We did not repeat that run in the lab.

We had also expected to remove `is_hiccup`, `Relay::penalty`, `Respread` and `judge_host`. The shipped scenarios do not need them, but each matters on a network made for it.

## A second sieve

At `cf6784f`, eleven switches ran on eighty small networks of `tallyrun-sim random`. Only `FanOut::announce` and `Jitter::limit_to` moved the paired p99 by over 1%: 4% each. But the means hide what the others are for.
Without `Holders::second_to`, network 71 went from 1.7 to 2.6 round trips. Without `is_past_limit`, `one-narrow-of-eight` went from 1.3 to 1.9. With `headroom` and five more off, `big-batches` went from 1.8 to 2.2.
`is_hiccup` and `StallWatch` answer stalls of real hosts, which the simulator lacks.

We took out `live_expected`, which had made no difference on the eighty, and had done better without on six seeds of `one-narrow-of-eight` and four of `full-rate` with faults.
Then `Promises.HoldAgainSoonAfterOneOfThreeFullMembersHasStalled` failed, with a p99 of 741 ms, so it stays. This sieve removed nothing.

## What is weak

- **The late host.** Among eight members only `BufferDepth` showed a gain, and it only limits the harm of `allow_for_lateness`. With 10 ms buffers the p99 was
  703 ms with everything on, 612 without `Lateness` and 530 without `allow_for_lateness`. With 50 ms buffers, two of six runs without `allow_for_lateness` had a slower tail
  (377 and 2,095 ms, against at most 346). These three and `SendDelays` stay on the strength of earlier runs with sixty and a thousand nodes, which we did not repeat.
- **`CoreCongestion`** helps on one narrow path, but nearly triples the p99 of `rough-core-no-mtu`. And `eight-two-paths` delivers only half of its load with or without it.
- **`Controller::notice_stall`** rests on two storms of one test. In `stalled-relay` the bystanders' p99 went only from 343 to 353 ms.
- **`live_expected`** has only its earlier figure. In `two-hundred` the p99 was 653 to 1,265 ms without it and 620 to 796 with it, and in `full-rate-faults` it made no clear difference.
- **Some cures cost elsewhere.** `jittery` has a share of 0.99 without `back_off`, and 0.44 with it. `one-narrow-of-eight` has a p99 of 322 ms without `direct_fraction`, and 861 with it.
  On one seed each, `big-batches` has a share of 0.955 without `Grants::correction` against 0.895, and `bursty-loss` a p99 of 709 ms without `chunk_patience` against 890.

Only one switch was off at a time, so two mechanisms that cover for each other would both look small.

## What each mechanism is worth

Each mechanism was switched off alone, in the code of `c2a3ccd`. A figure reads *with it → without it*. Unless a row says otherwise, it is
**simulated**, on a shortened scenario, and the median of at least five seeds. A **But** marks a network that did better without the mechanism.
A new mechanism gets a row here.

| mechanism | what it does | what gets worse without it | by how much |
| --- | --- | --- | --- |
| **Link estimate** | | | |
| `Capacity::climb` | raises the estimate while no queue forms | `cold-start`, first 30 s | share 0.28 → 0.07 |
| `Capacity::suppose` | tries an undeclared link at a multiple of its use | [later](unknown-links.md): `cold-start`, against the code before | ramp 5.5 → 24 s |
| `Links::learn_from_peers` | learns the links from the peers after a restart | later: `untold-restart`, one run | bystanders' share 0.997 → 0.89 |
| `LinkTuning::may_be_shallow` | yields to half the queue where datagrams are lost | later: `eight` with 10 ms buffers, three seeds | p99 420 → 760 ms |
| `Jitter::filter` | subtracts the delay that zigzags | [later](jitter.md): `jittery`, against the code before | share 1.00 → 0.48 |
| `Jitter::absorb` | subtracts a short delay that stays when we yield | `Capacity.DoesNotYieldToJitterThatBeginsUnderLoad` | fails: share over 0.95 → 0.04 |
| `Jitter::limit_to` | keeps our own bursts from passing for jitter | later: random network 79, one run | p99 210 → 1,161 ms |
| `Links::overtaking` | waits for reordered datagrams | later: `jittery` saturated, reordering, no loss, one run | share 0.93 → 0.83 |
| `Capacity::back_off` | lowers it to what passed a standing queue | `five-continents` | share 0.94 → 0.63; p99 350 → 6,352 ms |
| `CrossTraffic` | keeps half of a link whose queue is TCP's | lab: `eight --tcp-uplink 0`, two runs | share 0.81 → 0.73, though p99 495 → 413 ms |
| `StallWatch` | disbelieves a queue that vanishes at once, and limits how fast the estimate falls | `jittery` | share 0.44 → 0.05 |
| `Capacity::is_hiccup` | ignores a short delay on a nearly idle link | `eight` with 20 ms of jitter, idle and then flooded | share 0.63 → 0.43 |
| `Capacity::watch_for_collapse` | notices an abrupt fall, which starts the reflexes below | `drift` | p99 402 → 1,123 ms |
| `LossWatch` | takes loss without a queue for a full link | [later](remembering-a-limit.md): `eight --policed` at three times the rates, against the code before | share 0.94 → 0.76 |
| `ProbePeers::choose` | probes at least one peer whose downlink has room, and none on our own site | `misinformed` | worst origin's share 0.52 → 0.34 |
| `ProbePeers::question_fall` | puts a fall of the uplink to other probe peers | [later](hearsay-in-the-multicast.md): `Probing.TheNearestThirdCannotKeepAnUplinkDownByFalseEchoes` | fails: over 70% of the uplink → 0.2% |
| `CoreCongestion` | sends less on one path whose queue grows or overflows, or that loses over 30% | `eight`, lightly loaded, with one path at 1 Mbit/s | p99 959 → 1,322 ms, before [it learned to ignore a new route or a bad line](lazy-push.md) |
| `MtuDiscovery` | finds each path's MTU, and uses jumbo frames between fast links | `rough-core`; `eight` at ten times the rates with an MTU of 9,000; [one run each](path-mtu.md) | share 1.00 → 0; 0.99 → 0.96 |
| **A host that is short of CPU** | | | |
| `Timing::grace` | lengthens timers by how late both hosts are | [earlier, in the lab](short-of-cpu.md): `thousand`, with two other changes | duplicates 0.7% → 50%, then collapse. No gain among eight |
| `UplinkGauge::on_sent` | takes our own delay in sending off the measured queue | [later, in the lab](one-host-controller.md): `thousand` | 18 of 50 hubs halved their estimates |
| `HostController` | saves work, and then sends and takes in less | later: `ALargeNetwork.ThatLosesHalfOfItsCoresDoesNoMoreWorkForThatAndRecovers`; `AHost.WithASlowDiskTakesInWhatThatCanStoreAndKeepsItsQueueShort` | they fail |
| `HostLimit::check_guess` | takes back a limit that does not help | later: `AHost.DoesNotKeepThrottlingItselfForAnotherProgramsWork` | fails |
| `RetryBudget` | keeps lateness from making work | the first of those | fails: 2,290 → 14,077 requests |
| `Gate::batches_allowed` | shares out signature checks | `Admitting.GivesTinyBatchesOnlyTheStreamsShareOfTheSignatureChecks` | batches of 100 bytes get four times their share of checks |
| `Lull` | makes heartbeats rare between members that neither relay nor vote | [later](rare-heartbeats.md): `thousand`, one run | control 0.8% → 1.4% of the uplinks |
| `Controller::notice_stall` | after a pause, drops stale chunks and distrusts the measurements | `HugeBatch.SpreadsSoonAfterTheLastFault` | fails: its slowest storm 32 → 68 s |
| **An origin's rate** | | | |
| `plan::guarded_rates` | keeps a least rate for an origin that the optimum would starve | `GuardedRates.FeedTheOriginThatTwoNarrowDownlinksWouldStarve` | fails: that origin gets nothing. **But** `eight` with two narrow downlinks: share 0.87 → 0.91 |
| `ReceiverFloor::trial_floor` | lets the origins try links that a slow receiver keeps unmeasured | later: five real nodes, one of which reports 400 kB/s | all of 8 MB/s is delivered → 5% |
| `Planner::restrain_hampered` | keeps a lagging member's own stream from taking the room that others leave for it | `full-rate` at a tenth, with loss, a pause and a kill | bystanders' p99 849 → 1,491 ms. **But** `away-at-peak`, one run: share 0.83 → 0.89 |
| `Planner::find_squeeze` | shares the overhead fairly when several downlinks are full | `Promises.HoldWhenThreeDownlinksAreTheLimit` | fails: worst origin's share over 0.8 → 0.60 |
| `Planner::hold_back_if_isolated` | admits little while starting or cut off | `five-continents` | p99 350 → 3,816 ms |
| `Routes::set_rate` | scales the fair rate by the relays' queues | `five-continents` | p99 350 → 508 ms |
| `Routes::set_rate`: `unclaimed` | takes only a little of the relays' room before announcing it | `opening-bell` | worst window's p99 1,182 → 3,032 ms |
| `SendWindow::confirmed` | lets that part grow with what unqueued relays confirm | `five-continents`, lightly loaded in bursts, one run | `submit_p99_ms` 416 → 897 |
| `Gate::draw_first_turn` | in a full network, lets a quiet stream begin at a random point of a block's time | [later](overload-feeds-itself.md): `Admitting.HoldsManyQuietStreamsToTheirRatesOnlyInAFullNetwork` | fails: a fifth of a thousand quiet streams pass → all |
| `Dispatcher::burst_allowed` | lets a block leave at once if the relays can take it | `five-continents` | p99 350 → 403 ms |
| `Gate::admission` | saves batches only as fast as they can leave | `five-continents` | p99 350 → ∞ |
| **The choice of relays** | | | |
| `Routes::predict`: `kUsualQueueWeight` | makes a relay dearer whose queue stays long | [later](queues-as-prices.md): `five-continents` at a third, one run | idle uplinks 0.5% → 3.1% |
| `Routes::predict`: `kDetourWeight` | has those origins make way that have time to spare | later: `one-narrow-of-eight`, one run | p99 303 → 352 ms |
| `Routes::predict`: `ours` | shares a long block among more relays | later: `big-batches` at a third, one run, at half the weight | share 0.90 → 0.87 |
| `Dispatcher::book` | sends the farthest chunks first | later: `one-narrow-of-eight`, one run | p99 412 → 560 ms |
| `Routes::hold` | puts a block off while the near queues are long | later: a third of `five-continents` at 90% load, one run | p99 527 → 570 ms |
| `Routes::give_credit` | keeps all origins from filling the same short queue | later: two origins far from all their relays, one run, with twice the credit | share 0.95 → 0.86; p99 299 → 408 ms |
| `Relay::is_slower_than_retry` | has a small relay hand back what would wait long | later: `two-hundred-full` at a quarter, one run | p99 1,103 → 1,213 ms |
| `Routes::quickest` | gives each chunk to the relay through which it arrives soonest | `busy-few` | p99 280 → 348 ms |
| `Relay::enqueue` | sends first what was saved first | `five-continents`, one run | p99 314 → 351 ms |
| `ExpressLane` | serves a large network's few voters ahead of the queue | [later](separate-machines.md): `two-hundred-full`, one run | p99 655 → 767 ms |
| `Relay::penalty` | repels origins just after a collapse | `eight` with an uplink cut to a third | p99 679 → 743 ms, worse on 18 of 20 seeds. No gain in `drift` |
| `RelayAudit::judge` | shuns a relay that withholds chunks | `HostileMember.IsNamedForWithholding` | fails: the relay is never named |
| `HubElection::is_hub` | lets only a few members of a large network meet everyone | `two-hundred`; [earlier, in the lab](short-of-cpu.md): `thousand` | control 1.9% → 2.4% of an uplink; 18% of the machine went on key exchanges when small members dialled everyone |
| `HubElection::is_drawn` | makes twelve members hubs by lot | later: `Hubs.IncludeSomeThatAreDrawnByLotWhateverOthersBoast` | fails: no honest hub is left. **But** `two-hundred`: control 4.5% → 2.7% of an uplink |
| **Sharing a downlink** | | | |
| `DownlinkBudget::live_beside_backlog` | leaves room for repairs while bytes are missing | `narrow-downlink` | worst window's p99 278 → 675 ms. |
| `DownlinkBudget::decide`: `flooded` | after a collapse, has the relays pause and fetches nearby | `drift` | p99 402 → 726 ms |
| `DownlinkBudget::live_expected` | paces repairs by the live rate that we asked for, not the one last seen | `two-hundred`, four runs; [earlier](sharing-a-downlink.md), `full-rate` with stalls | p99 696 → 776 ms, which is within the noise; earlier 1,307 → 1,441 ms |
| `DownlinkBudget`: `kLiveCatchingUp` | far behind, leaves the origins over half of the downlink | `away-at-peak` | bystanders' share 0.92 → 0.61 |
| `DownlinkBudget::judge_backlog`: `muted` | stops the live streams to a member that cannot keep them | `crashes` | catching up 11.8 → 23.4 s |
| `DownlinkBudget::judge_holders` | has a member that fetches everything, and is not gaining, report what it gets | [later](bug-starved-repair.md): `Budget.ReportsWhatItReallyFetchesIfItIsMutedAndFallsFurtherBehind` | fails |
| `DownlinkBudget::decide`: `live`, `urgent` | tells the origins the live rate, at once if it falls | `narrow-downlink` | worst window's p99 278 → 655 ms |
| **Recovering from loss** | | | |
| `Redundancy` | sends parity while datagrams are lost and the links have room | [later](parity.md): `bad-evening`, one run | p99 414 → 652 ms, with hedged copies in its place |
| `SendWindow::check` | takes chunks back from a relay that does not answer | `lossy` | p99 381 → 413 ms |
| `Relay::on_collapse` | gives back what a collapsed uplink dropped or cannot send | `drift` | p99 402 → 847 ms |
| `FanOut::announce` | says in each round what the last one held, so that a loss is known at once | `rough-core`, [one run](lazy-push.md) | worst window's p99 483 → 579 ms |
| `LazyPush` | has three neighbours say how far they have each stream, and asks them for what it lacks | `bursty-loss`, one run; a sparse stream's first loss | p99 534 → 844 ms; slowest batch 296 → 734 ms |
| `Holders::second_to` | asks two holders at once where a second try would be late | [later](time-to-commit.md): `policers`, and random networks 71 and 113, one run each | p99 625 → 688 ms; 592 → 900 ms; 879 → 920 ms. **But** random 19: 462 → 444 ms |
| `chunk_patience` | waits for the longest relay queue before calling a chunk lost | `big-batches` | share 0.89 → 0.85; p99 928 → 1,164 ms |
| `Holders::burden` | spreads requests over the holders by how busy they are | `stalled-relay` | catching up 2.0 → 25.0 s |
| `Respread` | sends a tail that nobody got through the relays again | `eight`, and a ninth origin with batches of 1 MB, cut off for 10 s | slowest batch 10.9 → 16.6 s |
| `Gossip` | asks a peer what it holds, to learn of bytes that nobody announced | `Recovery.WhatOneMemberGotOfADeadOriginAllGet`; the fault simulator | fails; so do 9 of 200 seeds |
