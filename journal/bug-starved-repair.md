# A host that was short of CPU hardly fetched, and did not say so

**Found by** a tester of the core, with the second checker's `join`, and by the audit's seed 802 on a crowded core.

**How it showed.** All nodes shared one core with busy loops. A newcomer fetched 0.9 MB/s while the others saved more than that, so it fell ever further behind, for over the 120 s that P2 and P18 allow.
After a storm, a member took a minute over the last 1.7 MB of a 16 MiB block, on an idle link.

**Causes.** We printed each node's budgets once a second.

1. The pacer of requests saved up for RTT/60, which was 1.7 ms. A late host lost the rest of each turn, and sent two or three requests in it. The uplink's pacer has long made up for late turns.
2. Requests drew on the same retry budget as hedges and announcements. Those spent what the answers had earned, and an answer did not even wake the requester. That left it two or three requests a second.
3. A muted member invited 54% of its *link*: 5 MB/s, where it was getting 0.9. Only one that reached few holders reported what it really got.

**Fix.** Requests make up for a late turn as far as the uplink does. They had a second budget already, for those in vain; it now follows the host's lateness too, and is the only one that they draw on.
And a muted member whose backlog does not shrink reports less than it really gets. One that has been cut off is not muted, so [it does not come back with a tiny intake](catching-up.md).

| real nodes, at a load of 70 to 150 | before | after |
| --- | --- | --- |
| the second checker, seed 29003, `steady` and `join`: until the newcomer had a fresh batch of each member | 118 s | 66 s; later 47 and 57 s |
| what the newcomer fetched | 0.6 to 1.1 MB/s | 0.6 to 2.2 MB/s |

Seed 802 had [another cause](bug-h3-gathered-twice.md) too.

**Tests.** `LateRequester.…`, `Budget.ReportsWhatItReallyFetchesIfItIsMutedAndFallsFurtherBehind`, and `ACrowdedMachine.…` in the flow simulator, whose `--crowded` makes every turn late.

**Cost.** No format changes. A late host may spend its retry budget twice, once on requests and once on the rest. The origins slow down for a starved member that is far behind, as far as the floor.
`five-continents` and `crashes` are as before in the flow simulator: shares of 0.939 → 0.940 and 0.991 → 0.991, and 11.0 → 11.8 s to catch up (11.1 → 11.2 s with another seed).

## A wait for a core was taken for a backlog

**Found by** the same tester, and again by a check of the promises.

**How it showed.** Where other programs kept the lateness near 80 ms, real nodes carried 0.2 MB/s for some ten seconds at a time. Seven simulated members carried a third of a light load, for a whole minute.

**Cause.** The limit of intake followed the *longest* waits of datagrams. On a busy host those are waits for a core, which no limit shortens. Each late heartbeat took the limit down to the little that had just passed,
and it hardly climbed while the lateness stayed just under the threshold. It was seldom deep and late at once, so it was not [taken back](bug-h4-other-programs.md). And the narrowest of all members' limits held every origin.

**Fix.** The intake follows only the part of the lateness that is a backlog: the *least* wait of a datagram in a heartbeat, and what blocks wait beyond the wait for a core. A host that catches up in every turn has none.
Relaying less still follows the whole lateness.

| | before | after |
| --- | --- | --- |
| simulated with `--crowded 40`, 0.28 MB/s offered, seeds 1 to 4: share | 0.27 · 0.39 · 0.38 · 0.42 | 0.99 · 1.00 · 1.00 · 1.00 |
| the same with ten times the load, seed 1 | 0.06 | 0.40 |
| seven real nodes on one core with 45 busy loops, for 40 s, one run: statuses that named a downlink as the limit | 131 of 615 | 0 of 607 |
| there: the tenth percentile of the allowed rate; batches refused as `network_busy` | 0.04 MB/s; 1,013 | 2.0 MB/s; 393 |

The check's stall of 124 s did not recur even before this fix: that episode took 23 s, and 22 s with it. Two faults in [reading](bug-large-block-read-again.md) and [fetching](bug-slow-when-scarce.md) had been mended meanwhile.
The check's starved newcomer, behind 150 MB, took 105 s before and 107 s after, where it had taken 155. It fetches some 1.5 MB/s, on about as much of the core as one busy loop gets.

**Tests.** `ACrowdedMachine.CarriesAllOfALightLoad`, `AHost.HasABacklog…`.

**What failed.** Taking a deep limit back even while the host is punctual: 0.36.

**Cost.** No format changes. Beside a busy program, a slow disk's queue may be longer by the wait for a core. Nodes that make each other late on one machine now only relay less, until one of them no longer keeps up.
Simulated, `eight` on half a core is as before: shares of 0.57 to 0.62 over twenty seeds, and now 0.55 to 0.61.

**What a busy host still costs.** It sends [only so far ahead](../docs/control.md#a-host-that-is-short-of-cpu) as a link's buffer bears, so with turns 40 ms apart its uplink stays mostly idle. We take the 0.40 above for that: without the limit on relaying it is 0.44.

## Weights on a busy host

**Found by** the audit, with seed 811, and by a check of the promises, each on a machine with ten times more work than cores. It is open.

**How it showed.** For two minutes an origin of weight 3 saved 131 MB and one of weight 1 saved 103, and both were often `network_busy`. Together they had about 2 MB/s, on links of 5.

**Cause.** Weights act only through the rates that the plan allows, and the plan goes by the links. Busy hosts carry less than that, and what they do carry is not shared by weight.
Eight simulated members, two of which flood, are allowed rates of 3 to 1 at every wait below.

| mean wait for a core, in ms | 0 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- |
| saved by weight 3, against weight 1 | 3.00 | 1.21 | 1.50 | 1.46 |

The audit's record has no figures of lateness, so that this was its cause is an inference. No fix was tried.

**Test.** `HostsThatWaitForACore.ShareByWeight`. It failed until [the link estimate allowed for a late host](remembering-a-limit.md).

## A single peer on a busy host

**Found by** a check of the promises, with seed 33002. It is open.

**How it showed.** A member that heard one peer took 94 s to deliver a new batch of that peer's stream. That stream had a batch of 2.7 MB next, but no stream fared well: for 40 s the member received about 0.1 MB/s,
and completed hardly a block of any other member. The peer's uplink was mostly idle. All came in the end.

**Cause,** in the flow simulator, with seven members that offer 0.05 MB/s each. With waits of 40 ms, the one holder answers two requests in five with *busy*. Each such answer counts as a backlog at that holder,
so that others are asked first, and no new gap is asked of a holder with a backlog. Here there are no others. The real record has no counts of requests, so that this was its cause is an inference.

| the longest delay, in seconds, with seeds 1 and 2 | waits of 40 ms | of 100 ms |
| --- | --- | --- |
| hearing all peers | 1.1 · 0.7 | 7.4 · 9.5 |
| hearing one | 12 · 17 | 34 · 48 |
| and requests have no budget for lateness | 19 · 11 | 63 · 50 |
| and new gaps are asked for whatever the holder's backlog | 2.6 · 2.8 | 45 · 49 |

**What failed.** The last two rows are the two attempts. The second helps only the milder case, and takes away what keeps a thousand members from flooding one holder. Neither was kept.

**Test.** `ACrowdedMachine.KeepsUpThroughASinglePeer`. It failed until [refusals were charged by their bytes](a-lost-region.md).

## A large block that was mended late

**Found by** the audit, with seed 35021, at a load of 120 to 215. It is B115.

**How it showed.** A replica's block of 16 MiB was damaged. Mending had not ended when the node was killed 123 s later, and then took 203 s. Its ledger stood still on that stream, and was told of no fault. That breaks P2 and P18.

**Cause.** A late host pays for its requests with what their answers earn. But only answers that filled a gap of a *stream* earned anything. Those for a damaged block counted as waste.
So it mended at two requests a second. In a unit test that is 1 MB in 20 s, or over five minutes for this block. The audit's run was not repeated, so that this was its cause is an inference from the rate.

**Fix.** An answer that the refetcher takes earns as any other does. That test now takes 1.5 s of simulated time.

**Test.** `Requester.MendsALargeBlockInSecondsOnALateHost`.

**Cost.** No format changes. A late host spends more of its time on mending.

Two other leads were not followed. A fetch of that size begins only while the whole allowance is free, and nothing sets that aside for it. And while another fetch waits, `Refetcher::make_way` discards one that has paused for three spans of liveness, with all that it had.
