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

**What remains.** Where other programs keep the lateness near 80 ms, the hosts' limits of intake come and go, and [are seldom deep for long enough to be taken back](bug-h4-other-programs.md).
Real nodes then carried 0.2 MB/s for some ten seconds at a time. With `--crowded 40`, seven simulated members carried a third of the 0.27 MB/s that they were offered, for a whole minute.
