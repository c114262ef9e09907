# Checking the promises

Every run against [the frozen list](../tests/audit/frozen-promises.md), the bad ones too. No seed was played twice.

Two checkers run the shipped program, one process for each member, and judge what its clients saw. One is [the audit](../tests/audit), whose promises have numbers of their own.
The other, *the second checker*, was written with the list and is kept outside the project. It plays 26 episodes, and counts a break that a "But" admits as a break.
All runs shared a machine of 32 cores with builds and tests; *load* is its load average at a run's start and end.

## At 88358b7, before the fixes

The second checker, seed 27010: six members, round trips up to 2 ms, load 19 to 40, 62,929 receipts and 217 faults.

| | promises |
| --- | --- |
| broken | P10: a halted origin refused 17 saved batches (L7). P2 and P18: while the CPU was short, a stream stood still for 124 s. |
| broken, as a But admitted | P1 (But 3). P2, P5a and P5c (But 1). P5a (But 4, L6). P2, P5a to P5c and P31 (But 15, L1): a fork replaced 32 batches that a majority held. |
| kept | P3, P6 to P9, P11 to P17, P19 to P26, P28, P29, P32 to P36, P41, P50, P55, P56, P60 |
| not checked | P4, P27, P30, P37 to P40, P42 to P49, P51 to P54, P57 to P59, P61 to P67 |

### The audit's new episodes

Each was played alone, and all but the removal's among five members. The load was 20 to 120. The numbers are the audit's.

| episode | bug | seed | broken at 88358b7 |
| --- | --- | --- | --- |
| `rewind_to_a_fresh_snapshot` | L1 | 27011 | 1, 2, 18, and what follows from a fork |
| `rewind_to_a_backup` | L1 | 27028 | 1, 2, and likewise |
| `waive_a_holder_that_returns` | L5 | 27033 | 2, and likewise |
| `lose_what_was_read` | L6 | 27023 | 2, 14, 15, 19, 46 |
| `lose_a_disk_during_a_removal` | L3 | 27013 | 8 |
| `fail_reads_while_running` | L2 | 27015 | 1, 7, 10, 14, 15, 19, 41, 42: 4,474 batches with receipts were never delivered |
| `fail_reads_at_a_start` | L2 | 27032 | 1, 7, 40 |
| `fill_a_majority_of_disks` | L4 | 27017 | 63 |
| `commit_one_stream_after_a_wipe` | L10 | 27018 | 16 |
| `flood_with_connections` | S5 | 27036 | 64 |
| `pay_with_the_command` | L8, L9 | 27020 | 13, 65 |
| `pay_with_the_library` | L9 | 27034 | 65 |
| `rotate_a_key_while_down` | H1 | 27031 | 10, 14, 19 |
| `lose_power_beside_the_dead` | L1 | 27042 | 62. That run also played `restart_gently_beside_the_dead`, which 88358b7 passes, as it should |

Earlier drafts of the episodes missed their bugs at seeds 27012, 27014, 27016, 27021, 27029 and 27030, which kept every promise, and were then sharpened. At 27019 the audit's own disk ran out of descriptors and ended a node;
10, 21 and 64 broke. 27022 and 27025 ended in errors of the audit, and 27024 and 27026 were stopped by hand, since they had been started on an unfinished draft.

## While the fixes came in

The second checker needed four changes to follow them: a power loss also clears the node's `RUNTIME_DIRECTORY`, `not_replicated` is a listed refusal, a cursor's `mark` is its `hash`, and a consumer
that is told of a loss names every stream. At `9f465a9`, before the fix for L1, seed 27039 had five members, round trips up to 80 ms, a load of 83 to 112, 47,038 receipts and 210 faults.

| | promises |
| --- | --- |
| broken | P2 and P18: while the CPU was short, an origin saved nothing for 131 s (H4). P4: 0.60 of the optimum and 3.1 round trips, which says little at that load. |
| broken, as a But admitted | P1 (But 3, also when a connection broke before the receipt). P2 and P5c (But 1). P2 and P5a to P5c (But 15, L1). |
| kept | P3, P6 to P17, P19 to P26, P28, P29, P31 to P36, P50, P55, P56, P60 |
| not checked | P27, P30, P37 to P49, P51 to P54, P57 to P59, P61 to P67 |

The audit played a few episodes a run. Promises that are not named were kept, or not tried by those episodes.

| commit | seed | load | episodes | outcome |
| --- | --- | --- | --- | --- |
| `806af0b` | 27035 | 60 to 70 | those of L5 and L6 | kept |
| `367fb6e` | 27037 | 71 to 76 | that of L10, guests, a lost consumer, a retired key | kept |
| | 27038 | 71 to 85 | those of L2, damage, two wipes, a full disk | **15 broken**: a reader was told of damage while reads merely failed. Fixed in `3bfb0da` |
| `9f465a9` | 27040 | 83 to 154 | those of L4, L8 and L9, revocations, slow disks and links | kept |
| | 27041 | 83 to 69 | a fork, removals, all but one wiped, rewinds, a conflict | **24 and 57 broken**, see below |
| `b675e62` | 27043 | 102 | five | **spoilt**: a library was copied over while the nodes had it loaded |
| | 27044 | 69 to 44 | that of S5, all but one wiped, two wiped, a join | kept |
| | 27045 | 69 | those of L2 and L3, damage, a planned removal | **8 broken** by L3, whose fix came later |
| `20d3765` | 27046 | 42 to 97 | those of L2, L3 and H1, damage, a planned removal | kept |
| | 27047 | 42 to 94 | revocations, a retired key, wipes, a full disk | kept |
| `1e4afdb` | 27048 | 89 to 79 | those of L1, L5 and L6, and restarts beside dead members | **11 broken**, see below |

- **11**: a node that waited after a power loss did not deliver the end of its own stream, which its peers had. Fixed in `21de98a`.
- **57**: after five of six disks were wiped, nobody trimmed. That is the price of L11: too few were left to say which consumers there had been. The episode now demands the stand-ins, removes them, and then demands trimming.
- **24** was the check's fault. A node that held one side of a fork was wiped later, and fetched the other. It then told its ledger, truly, both of the fork and of another history.

The reproductions at `b675e62`, at a load of 96 to 69: 52 showed nothing, 24 still showed their bugs, and three could not run.

## After the first fixes

### The second checker

| commit | seed | members, round trip | load | receipts, faults | longest stall | P4: share of the optimum, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `1e4afdb` | 27049 | 6, 160 ms | 89 to 66 | 60,534, 220 | **126 s** | **broken**: just under 0.90, 1.5 round trips |
| `21de98a` | 27050 | 7, 2 ms | 65 to 27 | 62,053, 217 | **128 s** | not checked |
| | 27051 | 5, 80 ms | 65 to 34 | 56,007, 206 | **127 s** | kept: 0.93, 1.7 |
| | 27052 | 6, 300 ms | 65 to 64 | 59,385, 198 | **126 s** | kept: 0.94, 1.0 |
| `f4a3e6a` | 27058 | 6, 2 ms | 43 to 44 | 64,006, 214 | **125 s** | not checked |

These five runs agree on all other promises.

| | promises |
| --- | --- |
| broken | P2 and P18, by the stalls; 120 s are allowed |
| broken, as no design can avoid | P1 (But 3). P2 and P5c (But 1): the receipts that went with one disk were all given within 4.9 s |
| kept | P3, P5a, P5b, P6 to P17, P19 to P26, P28, P29, P31 to P35, P41, P50, P55, P56, P60 |
| not checked | P27, P30, P36 to P40, P42 to P49, P51 to P54, P57 to P59, P61 to P67. P36 needs a fork, and there was none |

**The stalls are open.** Each came while all nodes shared one core with twenty busy loops: a member joined under a flood, or a 16 MiB batch met a storm of restarts. All went on once the loops had ended.
In the two that were looked into, seeds 27039 and 27049, the nodes allowed themselves about 0.2 of 5 MB/s with their links idle. That is how H4 shows. 88358b7 stalls too.

### The audit

| commit | seed | load | episodes |
| --- | --- | --- | --- |
| `21de98a` | 27053 | 65 to 113 | the thirteen of L1 to L10, S5 and H1 above, and a planned restart beside dead members |
| | 27054 | 34 to 31 | fourteen of kills, cuts, power losses, wipes and rewinds |
| | 27055 | 64 to 49 | removals, a fork, and forged, void and rival rosters |
| | 27056 | 113 to 81 | the wait after a power loss, a lost consumer, a retired key |
| `f4a3e6a` | 27057 | 23 to 31 | those of L1 and L5, and a power loss everywhere |
| | 27059 | 43 to 52 | failing reads at a start, and the returning holder, under checks that a second reader had narrowed |
| | 27060 | 54 to 40 | guests, late batches, a longer retention |
| | 27061 | 54 to 46 | all but one wiped, damage, a huge batch, and full or slow disks and links |

They delivered 485,630 batches, and broke nothing. Between them they tried every promise of the audit but 60, which seed 27047 had kept. No run played all episodes.
Of what the second checker leaves out, they show P36 (24), P38 and P39 (43, 49), P40 (27), P42 and P43 (32, 33, 44, 45), P44 (50), P48 (20, 31), P52 (47), P54 (18, 46), P61 (48), P62 (40) and P64 (34) as kept.
They check parts of P27 (49), P30 (57), P58 (65) and P65 (61), with honest members. Neither checker tries P37, P45 to P47, P49, P51, P53, P57, P59, P63, P66 or P67.

### The reproductions

At `21de98a`, at a load of 27 to 44, 66 of 80 scripts showed nothing. Twelve showed bugs that are open: S7, H3 (two), H4, H5 (two), H9 on btrfs, H11 (three) and H13 (two).
One showed that a member's notes could occupy a node, and no longer does at `f4a3e6a`. One, of an attack that was mended earlier, could not run, since a first start now waits for its elders.
With a waiver added it shows nothing at `f4a3e6a`, and its control still works.

## After all the fixes

Every run here is of `e1f6ebb`. The second checker needed no further change.

### The second checker

| seed | members, round trip | load | receipts, faults | longest stall | P4: share of the optimum, p99 |
| --- | --- | --- | --- | --- | --- |
| 29001 | 5, 160 ms | 47 to 152 | 125,098, 124 | **271 s** | kept: 0.93, 1.1 |
| 29002 | 6, 2 ms | 47 to 103 | 77,550, 215 | **151 s** | not checked |
| 29003 | 7, 80 ms | 124 to 128 | 79,990, 210 | **126 s** | **broken**: 0.86, 3.2 |
| 29005 | 6, 160 ms | 122 to 113 | 70,238, 212 | 103 s | **broken**: 0.74, 1.6 |

P4 says little at such loads. Seed 29004 was not played. The three whole runs, 29002, 29003 and 29005, agree on all other promises but two.

| | promises |
| --- | --- |
| broken | P2 and P18, by the stalls of 29002 and 29003. Seed 29005 kept P18 |
| broken, as no design can avoid | P1 (But 3). P2 and P5c (But 1): the receipts that went with one disk were all given within 4.8 s |
| kept | P3, P5a, P5b, P6 to P17, P19 to P26, P28, P29, P31 to P35, P41, P50, P55, P56, P60 |
| not checked | P27, P30, P36 to P40, P42 to P49, P51 to P54, P57 to P59, P61 to P67 |

**A newcomer that is short of CPU falls behind a flood.** That was the longest wait of each whole run, and took 138 s in 29001. All nodes shared one core with twenty busy loops. In 29003 the newcomer took in
1.0 MB/s while the others saved 1.5, and they did not slow down for it. It caught up once the loops had ended. [It was traced later](bug-starved-repair.md).

**Seed 29001 was stopped by hand** after twenty minutes, in its fifteenth episode. In its second, two of five disks were wiped, so too few could say which consumers there had been. The checker has no operator
who removes `(lost)`, so nothing was trimmed any more, and each later wipe had 650 MB or more to fetch. That went at the link's rate, and took up to 271 s.

| | promises, by the record as far as it goes |
| --- | --- |
| broken | P2 and P18, by sixteen waits of over 120 s. P2 and P5c (But 1) |
| kept | P1, P4, P5b, P6 to P11, P13 to P16, P19, P22 to P24, P26, P28, P29, P31 to P34, P50, P55, P56, P60 |
| not checked | P3, P5a, P12, P21, P41 and the rest of P2 and P5c, for which the judge needs a run that has ended: it reports the batches that were under way at the stop. All others |

Seed 29006 played `hidden_copy`, `recent_copy` and `old_copy` with `restart_needs_everyone`, among seven, at a load of 122 to 142. It kept **P37**, and P1, P3, P5a, P5b, P6 to P16, P18, P23 to P26,
P28, P29, P31 to P35, P50, P55, P56 and P60. Three receipts went with a disk (P2 and P5c, But 1). The others were not checked.

### The audit

All 78 episodes were played once, in fourteen parts. They delivered 1,003,609 batches, and between them tried each of the 56 promises that the audit judges.

| part | seed | members | load | outcome |
| --- | --- | --- | --- | --- |
| 1 | 29011 | 8 | 47 to 112 | kept |
| 2 | 29012 | 5 | 47 to 140 | kept |
| 3 | 29013 | 6 | 140 to 119 | kept |
| 4 | 29014 | 7 | 112 to 150 | kept |
| 5 | 29015 | 8 | 119 to 128 | kept |
| 6 | 29016 | 5 | 150 to 117 | kept |
| 7 | 29017 | 6 | 128 to 112 | kept |
| 8 | 29018 | 7 | 117 to 124 | kept |
| 9 | 29019 | 8 | 112 to 218 | kept |
| 10 | 29020 | 5 | 124 to 154 | kept |
| 11 | 29021 | 6 | 154 to 148 | kept |
| 12 | 29022 | 7 | 218 to 141 | kept |
| 13 | 29023 | 8 | 148 to 118 | kept |
| 14 | 29024 | 5 | 141 to 78 | **15 broken** |

- **15**: a guest was cut off while it fetched a closed stream. It told its reader `INCOMPLETE`, and its log advised `roster close --shorten`, although all the others had that stream.

Of what the second checker leaves out, they show P36 (24), P37 (39), P38 and P39 (43, 49), P40 (27), P42 and P43 (32, 33, 44, 45), P44 (50), P48 (20, 31), P49 (70), P51 (72), P52 (47), P54 (18, 46), P58 (65, 67),
P61 (48), P62 (40), P63 (66), P64 (34), P66 and P67 as kept. They check parts of P27 (49, 60), P30 (57), P45 (71), P53 (68), P57 (19) and P65 (61), with honest members.
Neither checker tries P46, P47 or P59, nor the ten minutes of P9.

### Disk faults, mixed

A variant of the second checker drew failing, hanging and refused reads, writes and syncs, full disks, kills, reboots, power losses and cuts, with at most one lost, rewound or damaged disk in each round.
Its judge was not made for those, so these runs are a search, and no verdict. The load was 88 to 190.

| seed | members | receipts, faults | beyond Buts 1 and 3 |
| --- | --- | --- | --- |
| 29101 | 3 | 26,426, 238 | P22, twice: a node with a current disk told its consumer that the disk was lost, after a peer had lost or rewound its own. [custody.md](../docs/custody.md#a-start) admits that doubt |
| 29102 | 4 | 15,712, 176 | nothing |
| 29103 | 2 | | ended in an error of the checker |
| 29104 | 5 | 15,407, 15 | nothing. It had only members that were far behind, on narrow links |
| 29105 | 2 | 12,775, 139 | P22, as in 29101. P25: with both copies of a `certificates` record damaged, the node did not fetch it again, and `verify` failed |
| 29106 | 5 | 17,422, 130 | nothing |

### Found by reading

Each was then shown on the shipped program, twice or more, and passed with its trigger left out. None loses a batch.

| promises | what happens |
| --- | --- |
| P18 | Beside a dead member, a node is restarted three times. The peers hear the first of those starts, and not the second. The third finds no voucher, and waits for everyone. |
| P19, P20, P29, P59 | A replica disk fills before the oldest point that the origin can propose. Nothing is trimmed from then on, even if the retention is shortened. |
| P18, P54 | With 500 producers that leave gaps, and a member away for 80 s, the `custody` record outgrows 16 MiB. The node says `no_majority` until it is restarted. |

## The seeds of issue 31

Only the episode behind each seed's break was played, with `--only`, and not the whole run of an hour. For 803 that is a guess, since the record says only that a guest had just been added.
*Starved* is `--starve`. Each figure is the longest wait for progress, of which 120 s are allowed. The load was 70 to 190.

| seed | episode | starved, after [the fix of starved repair](bug-starved-repair.md) | after [H3's second fix](bug-h3-gathered-twice.md) too: starved | not starved |
| --- | --- | --- | --- | --- |
| 802 | `storm_around_a_huge_batch` | 46 · 51 · 52 s, and **10 broken** three times | 38 · 58 · 43 · 25 · 27 s | 38 · 17 s |
| 803 | `guests_come_and_go` | 65 s | 39 s | 30 · 35 s |
| 807 | `expel_under_load` | 31 s | 21 s | 6 · 7 s |
| 811 | `wipe_while_a_holder_is_away` | 56 s | **10 broken** · 38 · 59 s | 19 · 28 s |

Before either fix, 802 took 90 s starved. Of the two runs that were not starved, the first came before H3's second fix. These seeds were played again and again on purpose, to trace their stalls, and every run is here.

**811 was open, and [has since been mended](bug-large-block-read-again.md).** The wiped member had caught up with seven streams, but had nothing of the eighth after 120 s, which began with a block of 16 MiB that all the others held. It had that once the load had stopped.
In the two runs that were to trace this, the block had been trimmed in time, so they show nothing.

The second checker played `steady`, `join` and `big_then_starved_storm` at seed 29003, twice. Before H3's second fix, the newcomer took 47 s and the storm **159 s**, which broke P2 and P18. After it they took 57 and 36 s. Both runs broke P4, which says little at that load.

## After the last fixes

Every run here is of `697c841`, and all ran side by side. No check was changed, and no seed was played twice.

### The second checker

Each run starved its nodes on a core of its own.

| seed | members, round trip | load | receipts, faults | longest stall | P4: share of the optimum, p99 |
| --- | --- | --- | --- | --- | --- |
| 29201 | 7, 160 ms | 20 to 25 | 113,385, 194 | **135 s** | kept: 0.93, 1.1 |
| 29202 | 5, 2 ms | 20 to 67 | 51,174, 213 | 48 s | not checked |
| 29203 | 6, 80 ms | 20 to 67 | 56,033, 218 | 31 s | kept: 0.93, 1.6 |

| | promises, in the two whole runs, 29202 and 29203 |
| --- | --- |
| broken | P25 in 29203, see below. Seed 29202 kept it |
| broken, as no design can avoid | P1 (But 3). P2 and P5c (But 1): the receipts that went with one disk were all given within 2.0 s |
| kept | P3, P5a, P5b, P6 to P24, P26, P28, P29, P31 to P35, P41, P50, P55, P56, P60 |
| not checked | P27, P30, P36 to P40, P42 to P49, P51 to P54, P57 to P59, P61 to P67 |

**P25**: at the end, three nodes did not begin a subscription from the oldest batch. They had been restarted six seconds before, beside a dead member, and were still `catching_up`.
[That wait](bug-where-reading-begins.md) fits, and the checker asks three times without a pause. It does not record `UNAVAILABLE`, but three nodes that were tried by hand gave that answer for 5.8 s, and for 0.2 s with no member dead.
`verify` found all six disks intact.

**Seed 29201 ended in an error of the checker,** in its 22nd episode: a disk had no room for a copy of itself. In the fourth, three of eight disks were wiped, and as in 29001 nobody removed `(lost)`.
So nothing was trimmed any more, and each later wipe had more to fetch, at last over 500 MB.

| | promises, by the record as far as it goes |
| --- | --- |
| broken | P2 and P18, by one wait of 135 s after a wipe. P1 (But 3). P2 and P5c (But 1) |
| kept | P4, P5b, P6 to P11, P13, P14, P16, P17, P22 to P24, P26, P28, P29, P31 to P34, P41, P50, P55, P56, P60 |
| not checked | P3, P5a, P12, P15, P21 and the rest of P2 and P5c, for which the judge needs a run that has ended: it reports batches of the last second. All others |

### The audit

| part of 14 | seed | members | load | outcome |
| --- | --- | --- | --- | --- |
| 14 | 29211 | 8 | 20 to 60 | kept |
| 1 | 29212 | 5 | 20 to 100 | kept |
| 2 | 29213 | 6 | 20 to 92 | kept |
| 3 | 29214 | 7 | 54 to 18 | **57 broken** |
| 4 | 29215 | 8 | 54 to 75 | kept |
| 5 | 29216 | 5 | 54 to 80 | kept |
| 6 | 29217 | 6 | 80 to 41 | kept |
| 7 | 29218 | 7 | 75 to 35 | kept |
| 8 | 29219 | 8 | 41 to 14 | kept |
| 9 | 29220 | 5 | 35 to 10 | kept |
| 10 | 29221 | 6 | 18 to 7 | kept |
| 11 | 29222 | 7 | 14 to 6 | kept |

Parts 12 and 13 were not played. Of the audit's promises, these were not tried: 60.

- **57**: among seven, a member was wiped and its holder waived. So too few could say which consumers it had had, and `(lost)` held back trimming, as its log and status said and as
  [the guarantees](../docs/guarantees.md) have it. `waive_a_holder_that_returns` does not remove that stand-in, and the next episode, `change_the_voters`, demanded trimming. The product is right: with the waived member silent,
  two liars could have hidden a confirmed consumer, which P32 forbids. The episode was wrong, and now demands that stand-in where it is due, removes it, and then demands trimming at once.
  The second checker's `wipe_a_minority` likewise has an operator now, who removes `(lost)` only where too few witnesses were left, and only once both consumers are back.

### The reproductions

At a load of 20 to 60, 79 of 80 scripts showed nothing, and all ran. **One showed: H9 on btrfs.** It allows 55 s until the full disk has caught up, and [that takes three retentions](bug-h9-full-disks.md) of 30 s.
A copy of the script that waits longer saw it after 92 s.

## At 9a8beec

Every run here is of `9a8beec`, so none shows what was mended later. No seed was played twice.

### The second checker

The runs took turns on one core for starving, and their disks had 3 GB. Nobody removed `(lost)`. Seed 30004 also had the added checks that are named below.

| seed | members, round trip | load | receipts, faults | longest stall | P4: share of the optimum, p99 | broken, beyond Buts 1 and 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 30001 | 6, 160 ms | 11 to 133 | 59,437, 207 | **125 s** | kept: 0.93, 1.9 | **P2, P18** |
| 30002 | 7, 2 ms | 11 to 184 | 59,880, 207 | 30 s | not checked | nothing |
| 30003 | 5, 80 ms | 11 to 74 | 73,724, 206 | **155 s** | kept: 0.92, 1.96 | **P2, P18, P25** |
| 30004 | 6, 300 ms | about 100 | 59,043, 188 | 40 s | kept: 0.94, 1.3 | **P56** |

| | promises, in all four |
| --- | --- |
| broken, as no design can avoid | P1 (But 3; once in 30001 also because a connection broke before the receipt). P2 and P5c (But 1) |
| kept, unless named above | P3, P5a, P5b, P6 to P26, P28, P29, P31 to P35, P41, P50, P55, P56, P60. In 30004 also P54 |
| not checked | P27, P30, P36 to P40, P42 to P49, P51 to P54, P57 to P59, P61 to P67 |

- **30001**: all nodes shared one core with twenty busy loops, and [throttled themselves](bug-starved-repair.md). A 16 MiB block came at 0.1 MB/s on idle links, and its origin refused every new batch for 124 s.
- **30003, P2 and P18**: after two of five were wiped, `(lost)` held back trimming. A newcomer on such a core had 152 MB to fetch, got 0.3 MB/s, and was 220 MB behind two minutes later. Once the loops had ended it got 6 MB/s.
- **30003, P25**: as in 29203. Four nodes began no subscription from the oldest batch, six seconds after their starts beside a dead member. `verify` found all five disks intact.
- **30004**: after a storm on that core, five nodes called themselves healthy some 20 s before they had a 16 MiB batch that had been saved before their starts. Its origin was honest and live.
  [custody.md](../docs/custody.md#a-start) allows that, since they held as much as a majority.

### Added checks

A variant also polls `/readyz`, `/livez` and gRPC's health, and holds them against what was saved before each start (P54, P56). It plays the known issues, and rotations, rosters, joins, full disks and failing reads amid random kills,
cuts and losses of power. The load was 80 to 210. A promise that is not named for a run was not checked by it.

| seed | members | receipts, faults | broken | kept, besides those below |
| --- | --- | --- | --- | --- |
| 30101 | 5 | | **P17**. It ended in an error of the checker, so only its episodes' own checks count | only P18, P23, P25, P57 |
| 30102 | 5 | 18,786, 115 | **P17, P40, P56**. P2 and P5c (But 1) | P18, P21, P22, P26, P28, P29, P32, P41, P66 |
| 30103 | 3 | 16,769, 70 | **P18, P22, P26, P27** | P2, P5c, P56 |
| 30104 | 4 | 23,088, 175 | **P56**. P2 and P5c (But 1) | P18, P21, P22, P26, P28, P29, P32, P40, P41, P66 |
| 30105 | 3 | | ended in an error of the checker, before its first check | none |
| 30106 | 3 | 52,253, 1 | nothing. `Await` ended after 600 s | P2, P5c, P18, P21, P22, P26, P28, P29, P32, P56 |
| 30107 | 5 | 18,261, 6 | nothing. The join of 30003, alone, took 106 s | P2, P5c, P18, P26, P41, P56 |
| 30108 | 3 | 35,840, 193 | **P2, P18, P56**. P22 (But 14). P2 and P5c (But 1) | P26, P28, P29, P32, P40, P41, P66 |

All six whole runs kept P1, P3, P5a, P5b, P6 to P16, P23 to P25, P31, P34, P35, P50, P54, P55 and P60.

**P56 was new.** An origin that died while it was starting had fenced its stream off at a node that was behind. That node gave up waiting before the fence opened, and was healthy without batches that a majority held.
Five nodes alone showed it for 0.9, 3.3 and 4.7 s, and not if the origin stayed down. With the origin restarted every 3 s, the node did not get the batch in a minute, although two live peers had it, which breaks P2 and P20.
These runs also saw nodes healthy without batches that only members out of reach held.

| promises | seed | cause |
| --- | --- | --- |
| P17 | 30101, 30102 | the known issue [of the last second](bug-own-stream-unoffered.md#what-is-left). After a mere kill the batch was served |
| P40 | 30102 | that [of a member that is locked out](bug-absent-through-rotations.md#its-own-key-was-retired-too). With its key not retired, in 30104, it got the roster |
| P18 | 30103 | that [of a crash loop](bug-l1-old-disk.md). With two unheard starts in place of five, the node saved |
| P22, P26, P27 | 30103 | that [of a revoked producer](bug-revoked-then-refetched.md#what-cannot-be-mended). With every voter there, the wiped member got the stream |
| P2, P18 | 30108 | a node lost power, and waited for a member that had been added but not started, as the guarantees say. Another, which held everything, stayed `catching_up` for those two minutes |

Two more checks were run on the records of 30001 to 30004 and the six whole runs. No `Fetch` said `NOT_FOUND` of a batch that was saved before its node's start (P24). One in 30003 got `UNAVAILABLE` after *delivered to all* (P8),
which was the check's fault: that client had not connected again yet, and others were served later batches of the stream there.

### The audit

| seeds | parts of 14 | members | load | outcome |
| --- | --- | --- | --- | --- |
| 30011, 30012, 30013 | 12, 13, 14 | 8, 5, 6 | 33 to 204 | kept |
| 30014 | 3 | 7 | 196 to 88 | **57 broken** |
| 30015, 30016 | 1, 2 | 8, 5 | 204 to 133 | kept |
| 30017 to 30024 | 4 to 11 | 6, 7, 8, 5, and so on | 71 to 168 | kept |
| 30025 to 30030 | 14 down to 9 | 6, 7, 8, 5, 6, 7 | 79 to 102 | kept |
| 30031 | 8 | 8 | 98 to 88 | **63 broken** |
| 30032 to 30035 | 7 down to 4 | 5, 6, 7, 8 | 71 to 127 | kept |

They delivered 1,573,117 batches, and the first fourteen tried each of the 56 promises that the audit judges. Both breaks were the audit's own.

- **57**: as in 29214. Status named the member at which `(lost)` stood. The episode has since been mended.
- **63**: one of four full members stored some more, and so the origins rightly saved for another lease. Batches that had been waiting for two seconds got receipts then. The check asks only whether the copies stood still when an attempt began.

Of what the second checker leaves out, they show P36, P37, P38 to P40, P42 to P44, P48, P49, P51, P52, P54, P58, P61 to P64, P66 and P67 as kept, and parts of P27, P30, P45, P53, P57 and P65, with honest members.

### The reproductions and the guides

At a load of 79 to 105, 79 of 80 scripts showed nothing, and all ran. Those of hostile members are all that tried P46 and P47. **H9 on btrfs showed again**, which breaks P19 within the script's 55 s.
The documents' commands worked as written (P59); those of `control.md` at a second try, since the simulator was missing from the build at first. The package was not tried.

## At cebe856

Every run here is of `cebe856`, so none shows what was mended later. No seed was played twice, and no run was cut short.
No confirmed batch was lost beyond But 1, none was saved twice, and no ledgers differed.

### The second checker

It was the variant with the added checks and disks of 3 GB. It now removes `(lost)` where too few witnesses were left, as an operator would. In the first three runs the load rose from 57 to 400 within six minutes.

| seed | members, round trip | load | receipts, faults | longest stall | P4: share of the optimum, p99 | broken, beyond Buts 1 and 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 30201 | 5, 160 ms | 57 to 117 | 60,305, 201 | 28 s | **0.68, 7.6** | **P4** |
| 30202 | 6, 2 ms | 57 to 164 | 54,773, 179 | 73 s | not checked | nothing |
| 30203 | 7, 80 ms | 57 to 102 | 65,803, 204 | 35 s | **0.59, 13.8**, and **2.3** under a light load | **P4** |

| | promises, in all three |
| --- | --- |
| broken, as no design can avoid | P1 (But 3; once in 30203 also because a connection broke before the receipt). P2 and P5c (But 1) |
| kept | P3, P5a, P5b, P6 to P26, P28, P29, P31 to P35, P41, P50, P54 to P56, P60 |
| not checked | P27, P30, P36 to P40, P42 to P49, P51 to P53, P57 to P59, P61 to P67 |

**P4** was measured while the load rose, and we put it down to [the busy host](bug-starved-repair.md): the same two networks kept it in 30204 and 30206.
Those and 30205 played only some episodes. A promise that is not named for them was not checked.

| seed | members, round trip | load | episodes | broken | kept, besides those below |
| --- | --- | --- | --- | --- | --- |
| 30204 | 5, 160 ms | 86 to 85 | no faults | nothing | P4 (0.93, 1.1), P56 |
| 30205 | 5, 160 ms | 86 to 71 | seven added ones, with 81 faults | **P56** | P21, P22, P40, P41, P66 |
| 30206 | 7, 80 ms | 76 to 79 | no faults | nothing | P4 (0.92, 1.75), P56 |

All three kept P1 to P3, P5 to P16, P18, P23 to P26, P28, P29, P31, P32, P34, P35, P50, P54, P55 and P60.

**P56** in 30205: two nodes were healthy without the end of a dead origin's stream, whose only holder was cut off. No node can know of such batches.
The trial of an origin that dies while it starts, which broke P56 at `9a8beec`, was played once and showed nothing. The member that was locked out got its roster.

### The audit

| seeds | parts of 14 | members | load | outcome |
| --- | --- | --- | --- | --- |
| 30211, 30212 | 3, 8 | 8, 5 | 57 to 401 | kept |
| 30213, 30214 | 12, 14 | 6, 7 | 57 to 401 | **65 broken** in both |
| 30215 to 30218 | 13, 1, 2, 9 | 8, 5, 6, 7 | 401 to 79 | kept |
| 30219 to 30224 | 10, 11, 4 to 7 | 8, 5, 6, 7, 8, 5 | 128 to 39 | kept |
| 30225 | 12 | 6 | 77 to 18 | kept |
| 30226 | 14 | 7 | 77 to 39 | **15 broken** |

They delivered 934,842 batches, and tried each of the 56 promises that the audit judges.

- **65** was the audit's own. Paying across restarts took 65 and 88 s, with a retention of 15 s. The command and the C++ library then awaited the last receipt of each incarnation, and said that the first was trimmed, as the API allows.
  The check knows no such cause. All 669 and 745 batches were in every member's ledger, once.
- **15 is new, and breaks P22.** The governors had ratified a revoked producer's batches up to block 3589, and the stream had gone on. It then stood for 11 s at block 3517. For the last four, all six other nodes called it `INVALID`,
  and asked for `roster ratify` again. It went on by itself, and nothing was lost. We saw it once; 30214 played the same episode without it.
  By the code, `Revocations::objection` speaks a lease after a lost appeal, even while the stream is being traced back from the ratified block, unless a step of that trace succeeds. [It has been mended since](bug-invalid-after-ratifying.md).

Of what the second checker leaves out, they show P36 to P40, P42 to P44, P48, P49, P51, P52, P58, P61 to P64, P66 and P67 as kept, and parts of P27, P30, P45, P53, P57 and P65, with honest members.

### The reproductions

At a load of 57 to 400, 78 of 80 scripts showed nothing. Those of hostile members are all that tried P46 and P47. P59 was not checked.

- **H9 on btrfs showed again**, which breaks P19 within the script's 55 s. It is the known issue [of a diskful at a time](bug-h9-full-disks.md#what-is-left): given longer, the node caught up after 91 s.
- The script of payloads that slow a start could not run: no large segment was reused within its 75 s. At a load of 80 it ran, and showed nothing.

## At 343851b

Every run here is of `343851b`, so none shows what was mended later. The load was 90 to 690, and mostly above 200.
No confirmed batch was lost beyond But 1, none was saved twice, and no ledgers differed.

| | promises, over all that follows |
| --- | --- |
| broken, as no design can avoid | P1 (But 3; once also because a connection broke before the receipt). P2 and P5c (But 1) |
| broken, and new | **P22**, **P54** and **P56**: see the three bugs below |
| broken by known issues | P4 and once P53 (busy host), P17 (last second), P19 (a diskful at a time), P56 (the only holder was cut off) |
| kept | P3, P5a, P5b, P6 to P16, P18, P20, P21, P23 to P52, P55, P57 to P67 |
| not checked | P4 and P53 at real rates or among many members; P46 and P47 with several liars; P59 under a running systemd. Most known issues were left to their tests |

### The second checker

Each seed was played in two halves, which together have all 26 episodes.

| seed | members, round trip | receipts, faults | longest stall | P4: share of the optimum, p99 | broken, beyond Buts 1 and 3 |
| --- | --- | --- | --- | --- | --- |
| 33001 | 6, 160 ms | 46,049, 175 | 29 s | **0.72, 10.3** | **P4** |
| 33002 | 7, 2 ms | 59,435, 208 | 94 s | not checked | nothing |
| 33003 | 5, 80 ms | 52,089, 175 | 53 s | **0.62, 9.6** | **P4** |
| 33101 | 7, 160 ms | 52,545, 184 | 43 s | **0.24, 26.7** | **P4** |
| 33102 | 5, 2 ms | 40,898, 187 | 27 s | not checked | nothing |
| 33103 | 6, 80 ms | 53,309, 187 | 74 s | **0.30, 42.7** | **P4** |

- **P4** was also measured alone, seven times. Five of those runs broke it, at 0.48 to 0.69, under a load of 120 to 245. Two kept it (0.93; p99 1.88 and 1.73), as the load fell to about 100.
  An earlier build that ran beside three of them did no better, so we put it down to [the busy host](bug-starved-repair.md).
- **The 94 s**: a member that heard a single peer got nothing of that peer's stream, in which there was a batch of 2.7 MB, and for 40 s nothing of the others. Seven tries to repeat it took 27 s at most. [Simulated busy hosts stall likewise](bug-starved-repair.md#a-single-peer-on-a-busy-host).
- 33005 and 33006 played the faults behind known issues. They broke **P17** and **P56** as those say, and kept P18 after crash loops and P27 at a wiped member.

### The audit

All 14 parts were played twice, with seeds 33011 to 33024 and 33111 to 33124, among 5 to 8 members. They delivered 909,196 batches, and tried each of the 56 promises that the audit judges. All six breaks were the audit's own.

| seeds | its promise | cause |
| --- | --- | --- |
| 33014, 33112, 33118 | 65 | as at `cebe856`: a client awaited a receipt that was trimmed |
| 33022, 33117 | 11 | `fall_below_the_floor` wants the ledgers level on the narrow member's stream, which goes on growing. In 33022 none was ever more than 7.1 s behind |
| 33014 | 15 | a commit just behind the governors' floor got `OUT_OF_RANGE`, as the API says, and the check allows a commit no such answer |

Both checks were then replaced. Of a narrow member that goes on saving, every ledger must read a new batch; if it saves none, they must be level as before. A commit may be too late only behind a floor that the governors have signed by then.
The three records pass once the narrow member and the floor are declared in them, as the episodes now do.

### Added checks

| promise | what was played | outcome |
| --- | --- | --- |
| P27, P65 | a revocation amid kills, and wipes after it; batches that come three leases late, and `roster ratify` | kept |
| P30, P65 | a newcomer at the voters' floor; a block without an intact copy, and `roster floor` | kept, but see the first bug |
| P45 | tens of thousands of replayed, altered, spliced and reflected datagrams, and a flood of connections, under load and across a restart | kept |
| P46, P47 | one member of five tells seven kinds of lie, and is then removed | kept |
| P53 | weights of 1, 2 and 4; two members without a direct path | kept twice. **Broken** in 33104, at a load that rose to 480: 557, 443 and 712 kB/s |
| P57 | `doctor` with ten faults, `verify` with random damage, and five bad configurations | kept. In 33104 `verify` passed a flipped bit in the oldest segment; it does so, rightly, for batches that are trimmed |
| P59 | the documents' commands, and the packages in a scratch root | kept |
| P5, P13, P25, P28, P29, P31, P35 | at random, among 2 to 6 members with quiet streams: over 1,300 stores swapped, emptied or put back; damage on all disks at once; damage to an only copy that passes | kept |
| P7, P12 to P15 | producers' numbers in any order, with gaps and rivals, across kills and wipes | kept |

Three bugs were found by these and by reading. None loses a batch, and each was repeated on real nodes, with a control.

- Where every copy of a block was damaged, [the member that lacked it](bug-damaged-elsewhere.md) told its readers nothing, and called everybody current (P22, P54, P56).
- After a fork, [a new consumer's commits](bug-commits-after-a-fork.md) of the other streams failed for good at about half of the new or wiped members (P22).
- After a fork, the members with the shorter side [stayed `catching_up`](bug-healthy-too-soon.md) for as long as the halted origin ran (P22).

### The reproductions

78 of 80 scripts showed nothing. **H9 on btrfs showed again**, and that of payloads that slow a start could not run, in two tries.
The 32 of hostile members were played a second time, at a load of up to 480. One then passed its limit of 1.5 s for a batch, and two could not run. At a load of 260 none of the three showed anything.

## At 6bbfdea1, the last check

Every run here is of `6bbfdea1`, except those [after the last fixes](#after-the-last-fixes). The load was 20 to 27 while P4 was measured alone, and then mostly 100 to 215.
No confirmed batch was lost beyond But 1, none was saved twice, and no ledgers differed.

| | promises, over all that follows |
| --- | --- |
| broken, as no design can avoid | P1 (But 3). P2 and P5c (But 1) |
| broken, and new | **P5b** and **P56**: healthy without a stream that had stopped, since mended in part. **P2** and **P18**: a large block took minutes to mend. **P62**, by a second or two |
| broken by known issues | P2, P4, P18 and P53 (busy host), P17 (last second), P19 (a diskful at a time), P22, P26 and P27 (revoked), P56 (mute holder) |
| broken, much as But 14 admits | P34, which the second checker files under P22 |
| kept | P3, P5a, P6 to P16, P20, P21, P23 to P25, P28 to P33, P35 to P52, P54, P55, P57 to P61, P63 to P67. P4 on a quiet machine |
| not checked | P4 and P53 at real rates or among many members; P46 and P47 with several liars; P59 under a running systemd. Most known issues were left to their tests, so *kept* does not deny them |

### The second checker

| seed | members, round trip | receipts, faults | longest stall | P4: share of the optimum, p99 | broken, beyond Buts 1 and 3 |
| --- | --- | --- | --- | --- | --- |
| 35007, P4 alone | 5, 80 ms | 9,122, 0 | 1 s | 0.93, 1.59 | nothing |
| 35008, P4 alone | 6, 160 ms | 9,075, 0 | 1 s | 0.93, 1.05 | nothing |
| 35001 | 5, 160 ms | 66,296, 194 | 39 s | **0.80, 2.41** | **P4** |
| 35002 | 6, 2 ms | 57,226, 195 | 89 s | not checked | nothing |
| 35003 | 7, 80 ms | 76,720, 200 | **121 s** | **0.75, 7.18** | **P2**, **P4**, **P18** |
| 35004, added episodes | 5, 80 ms | 24,267, 57 | 9 s | not checked | **P53** |
| 35005, known issues | 5, 160 ms | 12,035, 105 | | not checked | **P17**, **P56** |
| 35006, known issues | 3, 2 ms | 4,437, 19 | | not checked | **P5b**, **P22**, **P26**, **P27**, **P34**, **P56** |

- **The 121 s**: a member joined under a flood, while all eight shared one core with twenty busy loops. It fell behind by up to 23 MB of a stream, and was level 2.4 s after they ended.
- **P53**: weights of 1, 2 and 4 got 750, 1,283 and 2,185 kB/s. We put that, the 121 s and P4 down to [the busy host](bug-starved-repair.md).
- **P5b and P56 in 35006**: a wiped member's copy stopped at a revoked producer's block while a voter was dead, which is known. When the voter returned, the member was healthy at once, with 5 of the 388 batches that it had delivered.
  A script repeated it three times of three, and not in two runs without the revocation. [It has been mended in part](bug-healthy-too-soon.md#a-roll-call-during-the-start).
- **P34 in 35006**: among three, a member lost its disk, and another its power 3 s later. The second doubted its current cursors, and got `(lost)`. But 14 admits that of a disk that is lost *during* the loss of power, so [this is open](bug-l11-forgotten-consumers.md#a-peer-that-was-wiped-before).

### The audit

All 14 parts were played once, with seeds 35011 to 35024, among 5 to 8 members. They delivered 780,727 batches, and tried each of the 56 promises that the audit judges. Twelve kept every one. Both breaks are new, and open.

| seed | its promise | what happened | cause, by reading |
| --- | --- | --- | --- |
| 35021 | 10 | A replica's block of 16 MiB was damaged. Mending had not ended when the node was killed 123 s later, and then took 203 s. Its ledger stood still on that stream meanwhile, and was told of no fault. | `Mender` doubles its step from 4 kB, and fetches all of it each time: up to three times the block. Among four members under a light load that took 18 to 21 s, in three runs. We have not shown where the rest went; the load was 120 to 215. |
| 35013 | 40 | Two members that had been killed in their first retention, of 15 s, still followed the floors at once after 16 and 17 s of running time. One had held a batch for only 11.5 s of it. By the clock nothing went early. | A kill loses the uptime that was not yet stored, so a node takes itself for new a little longer. |

### Added checks and reproductions

The added checks of `343851b` were played again with seed 35001, and kept their promises, but for P53 above. The test of the packages could not run, since the manual had not been built.
The check of revocations had raised a false alarm at the late receipt of a batch that was in doubt at a kill. It now allows that for the last batch alone, from a run that had saved before the revocation and has ended.
Twelve more runs of its first part, seeds 35101 to 35112, passed a stricter rule, and none needed that allowance.

78 of 80 reproductions showed nothing. **H9 on btrfs showed again.** So did **H4**, with a batch refused for 58 s, perhaps because other runs were being starved on the same core. In a second run, at a load of about 200, the batch was saved after 10 s.

### After the last fixes

`090475df` has three more fixes, and got a shorter check, at a load of 40 to 100.

| what was played | outcome |
| --- | --- |
| the script of 35006, three times | kept |
| the same, but the dead voter is waived, once | **P5b and P56 broken**: the member is healthy while its copy stands at the revoked producer's block, with none of 101 batches, and while it then catches up. That is open |
| the second checker, 35201: the episodes of 35006 | P5b and P56 kept. **P22**, **P26**, **P27** and **P34** broken as before, with 10 s between the lost disk and the loss of power |
| the second checker, 35202: seven episodes of chaos, damage and lost disks | kept, beyond But 1 |
| the audit, 35211 to 35213: parts 5, 1 and 14 | kept |
| revocations, floors, swapped disks, scattered damage, and the packages | kept |
| the 21 reproductions of the stores and of custody | only H9 on btrfs showed |

## With votes, certificates and index files

Checked from 1998c7da to 634755a5, by someone who wrote none of it. The load was about 55 to 300, so no run says anything of P4.
No run lost data or gave a wrong answer beyond what a But admits.

The second checker has new clients for commits, and seven promises for them. Planted violations of Q1, Q2, Q3 and Q5 were found.

| | promise |
| --- | --- |
| Q1 | No two committed readers, certificates or cuts differ. |
| Q2 | Nothing committed or certified is lost. |
| Q3 | Nothing commits before a quorum can have synced it. |
| Q4 | With a quorum, commits, certificates and cuts resume within 120 s. After a fork, this is not asked of that stream, or of reading cuts. |
| Q5 | Every member reads the same order between two cuts, that of `cuts.proto`, also when it breaks off inside a run. |
| Q6 | Every certificate passes `tallyrun verify`, and a check of its signatures that was written from `certificate.proto`. |
| Q7 | True cuts and receipts get no false error, `HoldsCut` is true, and a node's cuts go back only with its disk. |

It needed four changes to follow the documents. A newcomer's producers take their ids from `Describe`. A commit that goes back sets `rewind`. A seed takes the position's
place in a cut's order. "May have been rewound" is admitted after a loss of power beside two lost or old disks.

### The second checker

| commit | seed | what was played | outcome |
| --- | --- | --- | --- |
| 1998c7da | 51001 to 51003 | 19, 23 and 18 episodes; 134,351 receipts, 456 faults | kept up to `join`, beyond But 1 and 3. There the checker used the old producer ids, and was stopped by hand, so the streams' ends were not judged |
| ac20a76d | 51006 | one voter short; votes without syncs; three of a quorum of four wiped; a rewound voter | kept, beyond But 1. **P22** as first written: a current disk "may have been" rewound |
| ac20a76d | 51007 | all 30 episodes, in two halves; 64,148 receipts, 224 faults | kept, beyond But 1 and 3 |
| ac20a76d | 51008 | 12 episodes with *small segments* | kept, beyond But 1 |
| d2e8c06d | 51009 | two of a quorum of four rewound | **P22** as in 51006. **Q5** by the earlier rule of order, which the checker still had |
| d2e8c06d | 51011, 51012 | two rewound with their marks, among five and seven | kept; nothing forked |
| 0ad8474c | 51013 | three of eight restore snapshots, and waive the holders | three forks (But 15); Q1 to Q7 kept. **P3, P12**: a forked origin whose disk was then found old said `recovering` for good, so 53 retries were under way at the end |
| 0ad8474c | 51014 | one of six does so | a fork (But 15): tentative readers differed at 87 places, and committed ones at none |
| 634755a5 | 51017 | eight episodes; 22,484 receipts, 58 faults | kept, beyond But 1 and "may have been". A join on one starved core took 104 s of the 120 |

Kept in every run that tried them: P6 to P11, P13 to P21, P23 to P26, P28, P29, P32 to P36, P41, P50, P55, P56 and P60. Broken only as a But admits: P1, P2, P5 and P31.
P4's figures were missed wherever they were taken. Not checked: P27, P30, P37 to P40, P42 to P49, P51 to P54, P57 to P59, P61 to P67, and members that lie in their votes.

**One fork ends all cuts at some members.** In 51013 and 51014, both within the bound, each node on an uncommitted branch answered `ReadCut` with `FAILED_PRECONDITION` from then on,
also after a restart: five of eight, and two of six. The error is true, but their ledgers read no stream any more.

### The audit

| commit | seed | outcome |
| --- | --- | --- |
| 1998c7da | 51005, part 2 of 8 | 36 kept, none broken |
| 1998c7da | 51004, part 1 of 8 | **1, 2, 8, 9, 13 and 44** broken by the recorder: it took a guest's producers for shipped clients, since their ids are now above 3. Mended in 0ad8474c |
| d2e8c06d | 51004 again, with that recorder | 40 kept, none broken |

Neither part tried 45, 47, 48, 58, 60, 61, 63, 64, 66 to 68 or 70 to 72.

### Heavy use, upgrades and idle streams

A store makes index files only above 256 segments, and ordinary runs had under 50. So some runs had *small segments*: a program built with segments from 64 KiB, and four roots.

In heavy use five members were away in turns of 20 s, and were killed or lost power as they removed segments. Two had real disks, whose files were dropped from the page cache before each replay.
Readers compared every payload with what was sent, but for its time stamp.

| commit | seed | what was played | outcome |
| --- | --- | --- | --- |
| 1998c7da | 51010 | heavy use, 125 MB/s offered: 18 GB at 26 MB/s, and 19 GB replayed | nothing wrong, but **it did not drain** in 120 s: at a load above 250 it sank to about 1 MB/s |
| d2e8c06d | 51010 | the same, after the change for a shortage of CPU: 20 GB at 35 MB/s | kept. It still fell below 10 MB/s while a member caught up |
| 0ad8474c | 51015 | the same with small segments, at 7 MB/s for four minutes | kept |
| 634755a5 | 51016 | heavy use, 140 MB/s offered: 40 GB at 104 MB/s for 390 s, 39 GB replayed, and at most 9.2 GB on the real disks | kept |
| 1998c7da | 51021 to 51023 | upgrades from a2d779ac | errors of the script: too few blocks to cut, and payloads that its readers did not expect |
| ac20a76d | 51021 | an upgrade after a stop, with 1,900 segments a node, and four first starts cut short | kept |
| 0ad8474c | 51022, 51023 | after a kill; after a loss of power, with six first starts cut short | kept |
| d2e8c06d | 1 | cuts of idle, wholly trimmed streams, across restarts, wipes, a change of voters and a removal | kept |

After each upgrade, and again after a higher feature level and a loss of power, all was replayed, the consumers were unchanged, 150 retries got their first receipts, and old receipts were certified.

## At 91b15337, after the last fixes

Checked again by someone who wrote none of it, at a load of about 12 to 180. No run lost data or gave a wrong answer beyond what a But admits.

### The second checker

Both runs played all 30 episodes. Nothing forked.

| seed | members, longest round trip | receipts, faults | broken, as a But admits | longest wait |
| --- | --- | --- | --- | --- |
| 52001 | seven, 160 ms | 73,755 and 259 | P1 (But 3). P2 and P5c (But 1, 198 batches). P5a (But 4, twice). P22 (But 14, once) | 31 s, on a starved core |
| 52002 | five, 2 ms | 71,732 and 255 | P1 (But 3). P2 and P5c (But 1, 197 batches). P22 (But 14, once) | 54 s, for a join under a flood |

| | promises |
| --- | --- |
| broken otherwise | none |
| kept | P3, P5b, P6 to P21, P23 to P26, P28, P29, P31 to P35, P41, P50, P55, P56, P60, Q1 to Q7. P4 in 52001: 0.93 of the optimum, with a p99 of 1.61 round trips |
| not checked | P27, P30, P36 to P40, P42 to P49, P51 to P54, P57 to P59, P61 to P67, and members that lie in their votes |

### Records

Four nodes ran on loopback. One took records from Python, with threads and with asyncio, and one from `submit --records`, each with and without zstd.
Those two and the readers' node were killed every few seconds, and producers were aborted. Readers broke off inside batches.

| seed | seconds | kills | records saved | refused |
| --- | --- | --- | --- | --- |
| 52011 | 25 | 17 | 41,338 | 4,007 |
| 52012 | 80 | 46 | 112,484 | 8,853 |
| 52013 | 100 | 53 | 156,121 | 16,933 |

| what [records.md](../docs/records.md) promises | outcome |
| --- | --- |
| A saved record is read once, unaltered, at its receipt's batch and index | kept |
| A refused record is never read | kept |
| Repeating an unknown batch settles it, and saves nothing twice | kept, for 381 batches |
| A batch's records are saved together or not at all | kept |
| `cursor` and `half_read` give each record exactly once | kept, over 120 stops inside a batch |
| A named consumer skips none | kept in Python. For `tail`, see below |
| A plain batch or a bad envelope is reported, gives no record, and reading goes on | kept, for one of each |
| Records are saved in the order of sending, except that a refused batch can be overtaken | **broken as a caller would read it**: see below |
| `linger`, the limits of size and memory, cancelling, the report of unseen failures, certificates, the C++ reader, the other rules of the envelope, speed | not checked |

**A caller can see only receipts, and still be overtaken.** That happened six times; once, seven batches came after 18 later ones. In the three cases that were traced,
a restarted node had answered `recovering`, and the library had sent the batch again by itself. A batch whose outcome was unknown is overtaken too, until it is repeated.
The advice to wait for a receipt holds, but "refused" says too little.

**The script failed in 52012 and 52013**, as `tail --consumer` had not reached the end: 51,789 and 59,263 records were left. That was the script's fault. It killed `tail` every 0.1 to 2.5 s,
and even `tail --consumer --count 1` takes two seconds to have its commits confirmed. So most lives repeated the last one's records, as api.md allows.
Started again on the same disks and left alone, the consumer read all that was left.

### A second reading of two changed judges

*The second checker's changes.* The ids from `Describe` and `rewind` follow the documents, and no limit, episode or check was removed. Three things are less strict than they could be.

- "May have been rewound" is admitted after any two losses of a disk within 120 s, even of one member. But 14 asks for so many peers that some majority has no witness.
  Both cases above meet But 14 itself: four of seven and three of five were wiped while the node had no power.
- The new consumer also holds back trimming. While it is the slowest, it would hide a node that ignored the other two (P28).
- The new tentative reader may be told `TRIMMED` at any time.

*The lab's allowance for a moved batch* (386fa823) asks all that the scoring asks: a later sequence, the same everywhere, once, and a wipe or rollback of the origin
that covers the receipt and began before any default subscriber's read. Its tests have no move to an earlier sequence, and no rollback too short to reach the receipt.

## After keepers, voters that catch up, and the sharded data path

Checked by someone who wrote none of it, on 32 cores that others kept at a load of 100 to 300. So no run had idle cores, and no figure here is a benchmark.

### The second checker is stricter

| what | now |
| --- | --- |
| "may have been rewound" | Only as But 14 says: since its last confirmed commit the node lost power, and before it served again the rest of a majority lost their disks. |
| one consumer hid the others | In a new episode each of the first two stalls past the retention, and is in turn the only one that holds. Their nodes lose power meanwhile. |
| `TRIMMED` for the tentative reader | Only for a batch whose retention is over. |
| a batch that was read, and is gone | But 4 no longer exists. It takes two lost disks, that of the reader's node among them. |
| a long absence | New: a member is away for over three retentions, and three others lose their replicas before it returns. |
| T1 | New: every reader gets the same time for a batch, between its sending and its first reading. |

Two checks follow changed promises. P28 asks every node to wait for the retention and its own consumers, and the origin and three others to wait for all consumers.
`HoldsCut` may say `OUT_OF_RANGE`, but only of a tip that the reader has passed and whose retention is over. `ReadCut` must then succeed.

**A wrong guess.** In three runs the readers of cuts stopped for good, after a wipe or a join. I blamed `ReadCut`, but the checker had logged `HoldsCut` under that name, and repeated it without end.
The error was true. A node that catches up gives a stale cut, and all but the keepers may now have trimmed its tips. So a validator must not take that error for a passing one.

| commit | seed | what was played | outcome |
| --- | --- | --- | --- |
| d8a0a18d | 53004, 53009, 53010 | 18 episodes | kept, beyond But 1 and 3 |
| d8a0a18d | 53003, 53007, 53008 | 11 episodes | **Q4 and Q7** as first written. In 53008 also **P2 and P18**: the stuck readers held back 700 MB, which two wiped members took 218 s to fetch, at a third of their downlinks |
| 72578bc0 | 53003, 53008 | the same, with that check replaced; 28 such cuts were read | kept, beyond But 1 and 14 |
| 72578bc0 | 53007 | the same | stopped to free the machine, and not judged |

### The audit, the reproductions and others

| commit | seed | what was played | outcome |
| --- | --- | --- | --- |
| d8a0a18d, and one part at 72578bc0 | 53005, 53006, 53011, 53012 | the audit: six episodes of trimming, and parts 1 to 18 of 24 | 55 kept, none broken; 67 not tried |
| d8a0a18d | | 24 reproductions of answers, custody and stores | 20 showed nothing, and H9 on btrfs showed. **Three could not run**: see below |
| 72578bc0 | 53015 | 80,000 small batches of two keys, at a node that was paused so that they piled up. 12,153 had one of seven kinds of false signature | every verdict was libsodium's, and three ledgers read just the true ones |
| 72578bc0 | 53014 | changes of voters and keepers beside an absent member | an error of the script: after a loss of power a node waits for the absent, as documented |

Two reproductions waive a member at an empty disk, which is now refused. In the third, one of four members is dead and another has a damaged copy of its stream.
That leaves no quorum for the stream, so the two sound nodes stay `stalled`, though they save and deliver. They used to become healthy.

### Half an hour of heavy use

At 09884fd8, with seed 53002, five members were offered 130 or 170 MB/s, with a retention of 5 s. One after another was away for a minute: killed, stopped, cut off or without power.
After each return some node was struck as it removed segments. One had a real disk, whose files were dropped from the page cache before each replay and return. The others had disks in memory.
A first start, 53001, was ended after two minutes, since its load fell with each absence.

| | |
| --- | --- |
| time, and turns | 1,810 s, eight |
| saved, and replayed | 114 GB in 1,341,219 batches, and 99 GB |
| lost, repeated, altered or out of order | none. It drained in a second, and all disks passed `verify` |
| mean rate | **63 MB/s, so the aim of over 100 was missed**. The best minute had 166, with a member away |
| a segment open for `O_DIRECT` | in 119 samples, a second or more apart |
| catching up | 55 to 65 s three times, and **over 150 s five times**, while saving fell as low as 15 MB/s |
| peaks | 15.6 GB on the real disk; 1,164 MB of memory, of the 2,067 allowed |

### Hostile members, and second readings

`tests/hostile` floods a node with false votes, promises and releases on the present wire. But its votes had random MACs, so none was ever counted, and its releases came within
a retention that never ended. Neither could show a wrong commit or trim. `HostileLies` now tells lies that are heard, and shows that they are. False promises are still judged only by
progress and memory, and no real node hears a lying keeper among more than four members.

The audit's checks 17 and 59, the model of floors and the simulator's oracle follow the new P28. The audit is less strict than it could be: it adds up only those members that have trimmed to the very same batch.
The oracle's new allowance for `too_old` is the one that stands beside P14. Each of P2, P5, P8, P27 to P30, P35, P56 and P66 has its change and reason beside it, or a link to the reason.

### Not repeated after the last fixes

**The check was not repeated on the final code.** The last commit that it ran on is 72578bc0. So repairs through a forwarder, the stricter count of stand-ins' copies,
the mended answer of `Fetch` and the last changes to rates have had no outside check: for 47646096 and later, every promise is not checked.

| up to 72578bc0, by the second checker | promises |
| --- | --- |
| kept | P3, P5a, P5b, P6 to P17, P20, P21, P23 to P26, P28, P29, P31 to P35, P50, P55, P56, P60, Q1 to Q7 and T1. P18, but for the 218 s above |
| broken, as a But admits | P1 (But 3), P2 and P5c (But 1), P22 (But 14) |
| not checked | P4, P19, P27, P30, P36 to P49, P51 to P54, P57 to P59 and P61 to P67. The audit covers some of these |

Still to be played on real nodes under load: a suspension, archives that are killed, a loss of power during direct writes, and a storm on a starved core.
Nobody else has read the second checker's changes yet.

Afterwards one of the authors ran four short audits on a1d72b3c, with seeds 53101 to 53104, on a loaded machine. Between them they kept 28 of the audit's promises and broke none. The others were not tried.

## After committed reading, epochs and orphans

Checked by someone who wrote none of it, on 32 cores that others kept at a load of mostly 100 to 250. So no figure here is a benchmark.
No committed batch was lost, none was read twice, no two ledgers differed, and nothing forked.

### The eight guarantees

| [guarantee](../docs/guarantees.md) | judged by | outcome |
| --- | --- | --- |
| 1. All ledgers read the same | Q1 to Q3, Q5, P2, P24 | kept, but for a false "not found" |
| 2. Nothing is forged or repeated | P13, P16, P26 | kept |
| 3. A commit can be proven | Q6, Q7 | kept, but for a false "another history" |
| 4. A saved batch outlives its origin's disk if any copy does | O1, O2, the audit's 65 and 73 | kept, or set aside for a stated cause |
| 5. Overload and full disks refuse, and lose nothing | P3, P10 to P12, P19 | kept, but for a false refusal |
| 6. No single member is needed | P5b, P18, P33, Q4 | kept |
| 7. Nothing is skipped in silence | P21 to P23, P28, P31, P32 | kept |
| 8. Outsiders and governors | the audit | kept |

| fault | found by | now |
| --- | --- | --- |
| A wiped node said `NOT_FOUND` of batches that it had delivered (P24) | the audit, 54002; its authors had found it too | mended in a922423e |
| At a member that returned with orphans, `ReadCut` called a true cut another history (Q7) | 54006, 54010 | mended in 3c25eb66 |
| Its peers showed that honest member as suspect (P55) | 54006 | mended in 2ef92f95 |
| A halted origin without its log refused a batch that all had read (P10) | reading a changed test | mended in 2ef92f95 |
| "Last second" passed for mended, since its test had come to read tentatively. It now takes only a crash | reading a changed test | open, with its test and row again |

### The second checker's port

Progress is now demanded of a quorum, and also beside the absent member for whom a start used to wait. One voter short, a wiped node must not save.
It no longer excuses a fork by a rewind, a cursor that "may have been" rewound, or a ledger's batch that is gone. It has six new episodes, a tentative ledger, and four new promises.
All 52 planted violations were found.

| | promise |
| --- | --- |
| O1 | What a member has synced, if it keeps its disk, is read or set aside for a cause. |
| O2 | `Await` with a number follows its batch, and never calls it lost. |
| O3 | A fresh number lies above every number that had a receipt. |
| O4 | A tentative ledger that obeys its errors keeps no orphan. |

**A wrong guess.** The first three runs seemed to lose commits. A cut's tip may be an epoch block, and the judge had taken its epoch for that of the batch before it.

| commit | seeds | what was played | outcome, beyond But 1 |
| --- | --- | --- | --- |
| a draft of 01952b32 | 54006, 54007, 54009 | 12 episodes | **Q7 and P55** |
| 01952b32 | 54010, 54011 | half of all episodes, and six of rival epochs; short of CPU | **Q7** |
| 8cf33e30 | 54006 again, 54020, 54021 | nine episodes, and half of all; 54020 among four | kept |
| eab42339 | 54023, 54024 | 13 episodes, with late datagrams and a mass reboot | kept. One repeat was refused as busy, and its orphan came back |
| eab42339 | 54034 | 100 MB of orphans in 2,362 batches, with both ends killed meanwhile | all were read once, after 177 s |
| the draft | 54002 to 54005 | the audit, parts 1 to 4 of 16 | **46**, in 54002 |
| 01952b32 | 54002 again, 54012, 54013 | parts 1, 5 and 6 | kept |
| 8cf33e30 | 54013 to 54015, 54022 | parts 6 to 8, and four episodes of starts | kept |
| eab42339 | 54025 to 54033 | parts 9 to 16; two episodes starved on purpose | **15**, in 54032 |

The audit delivered a million batches, and tried all its 59 promises. The break of 15 was a true answer that the manual had left out: a subscription restored a lost consumer's
position while an older commit was under way, which was then refused for going back. The check now allows just that.

Of 41 reproductions of answers, custody, stores and clients, 34 showed nothing at the draft, and H9 on btrfs showed. Six need a waiver, a bare majority, or health in "dead and damaged".
Adapted, they showed nothing at 01952b32, but that of the refused batch no longer reaches a fork.

### Half an hour of heavy use

At the draft, with seed 54001, as at 09884fd8 above. It was pinned to eight cores, which others used too.

| | |
| --- | --- |
| time, and turns | 1,800 s, twelve |
| saved, and replayed | 178 GB in 1,695,595 batches, and 167 GB |
| lost, repeated, altered or out of order | none. It drained in 0.2 s, and all disks passed `verify` |
| mean rate | **99 MB/s, so the aim of over 100 was missed**. The two turns at a load under 100 saved 127 and 128 of the 130 offered; the worst saved 60, at a load of 250 |
| catching up | 38 to 102 s |
| peaks | 14.7 GB on the real disk; 1,224 MB of memory |

### The second reading

The changes to the tests of the engine, the API, the audit, the hostile member and the simulators' oracles were read, and also 141f985d, a1d72b3c and 043d65a8, which are sound.
Most ask as much as before, or follow a promise that is changed in the frozen list. Of the four deleted files of the engine, only the tests' names were compared with their successors'.

Four tests ask again what they had lost: `AllPeersDown`, `AwaitingAll`, `RestoredHolder` and `OldLog`. The audit now counts every member that has trimmed a wanted batch. These remain weaker than they could be.

- Most tests of the engine read tentatively, so they no longer see what a default reader sees.
- By their names, no tests now damage a sound block beneath an orphan, as `UnreadUnderAVoidBlock` did. The audit plays no fork by two blocks; only the manual's drill does.
- The fault simulator gained six excuses after the switch. Two hide real costs: a hostile origin that splits its stream by epochs raises no alarm, and a first start that is cut short may need an operator.
- Its oracle accepts any cause for setting an orphan aside once that stream has 256 batches.
- Three tests of consumers have four members in place of three. Among three, those faults can now lose a consumer in silence (But 14).

### After the last fixes, with parity

These runs were short, at a load of about 60 to 135. Heavy use was not repeated.

| commit | seeds | what was played | outcome, beyond But 1 |
| --- | --- | --- | --- |
| 9731afa7 | 54041 | the second checker: eight episodes | **P4**. One repeat was refused as busy, and its orphan came back |
| 9731afa7 | 54042 | the audit: six episodes | kept |
| fdda4c8f | 54051, 54052 | the second checker: eight episodes; 24,130 receipts, 62 faults | **P4**. All 167 orphans that a member held were read |
| fdda4c8f | 54053, 54054 | the audit: seven episodes | 35 kept, none broken, 24 not tried |

**P4 was broken in both runs that measured it.** Saturated, they carried 0.92 and 0.91 of the optimum, with a p99 of 5.7 and 8.4 round trips. Lightly loaded, it was 1.2 and 1.4.
We had no idle machine, so we cannot say how much of that is the busy host, and how much the wait for votes.

| at fdda4c8f, by the second checker | promises |
| --- | --- |
| kept | P1, P3, P5a, P5b, P6 to P16, P18, P21 to P26, P28, P29, P31, P32, P34, P35, P50, P55, P56, P60, Q1 to Q7, T1 and O1 to O4 |
| broken | P4. P2 and P5c as But 1 admits, for four batches |
| kept only at the earlier commits above | P17, P19, P20, P33 and P41 |
| not checked | P27, P30, P36, P38 to P40, P42 to P49, P51 to P54, P57 to P59 and P61 to P67. The audit covers most of these, at the earlier commits. P37 is gone |

After the last fixes, two short audits ran on `eb718935`, with seeds 54201 and 54202. Each kept 29 promises, broke none, and left 30 untried.

## After failover, committed rosters and boundaries

Checked by a model that wrote none of it, on 32 cores that others kept at a load of 50 to 290.

### The fourth promise, on idle cores

The two breaks above were the checker's own. Each member's clients are 21 threads of one Python process, which cannot keep up with a saturated network.
The same seeds, and a new one, were played at 659fd0a6 with only five of those threads. Nothing else ran, and at least 24% of the CPU stayed idle. Each figure is one run of ten seconds, saturated.

| seed | members | round trip | share | p99, committed | p99, tentative |
| --- | --- | --- | --- | --- | --- |
| 54051 | 5 | 80 ms | 0.93 | 154 ms | 124 ms |
| 54041 | 7 | 160 ms | 0.93 | 227 ms | 169 ms |
| 55004 | 7 | 300 ms | 0.94 | 445 ms | 292 ms |
| 54041, at a2d779ac | 7 | 160 ms | 0.93 | | 176 ms |
| 54051, with all 21 threads | 5 | 80 ms | 0.90 | 1,052 ms | 719 ms |

So P4 is kept, narrowly at 80 ms. The node might still have been slow under so many callers. But beside all 21 threads, a ledger in a process of its own had a p99 of 221 ms, where the crowded one had 605; that run shared the machine.
A first try ran six whole checkers side by side. They used up the cores themselves, and then a2d779ac broke P4 too.

### Unique payments through the new mechanisms

Neither checker has two nodes for one member, or changes a roster amid faults. So a third, small one was written on the second's stage.
Its clients obey `submission.proto`, pay unique payments, and roam between a member's nodes. It demands that no two ledgers differ, that no payment is read twice,
that each confirmed one is at its place, and that no refused or revoked one is read. It also checks named consumers, the ends of streams, and what `roster apply` says.

**Failover lost committed batches as first built, with no disk lost.** A second node's empty or copied disk counted towards "or else every voter". That rule is meant for disks that are really gone.

| among four members, of which three have a second node | at | what happened | mended in |
| --- | --- | --- | --- |
| The three first nodes are killed while the fourth member is 3 s behind (55005) | 8edb5061 | The standbys replaced about 50 batches of each stream. 32 reads were of a payment made twice. No alarm | 4dc1f0cb |
| They are only cut off from the rest (55006) | 8edb5061 | Two networks committed, and stayed apart after the healing | 4dc1f0cb |
| They are killed, and the second nodes then start on copies (55026) | 773cde68 | The copies passed for a mass reboot, and ledgers differed | 845bc4d3 |

A paused first node also resumed a consumer at an old position as it woke (55002; P31). Each seed was played again after its fix, and showed nothing.
The fix took two tries because the first covered disks that are *known* to be old, and a copy is not.

Rival rosters, changes of voters, revocations, retired keys, departures and last resorts showed no fault, each amid kills, cuts, losses of power and one disk that goes back.
Nor did the upgrade of a 0.1 network with a revoked producer, a retired key, a closed stream and an unclosed one. Seven early runs failed through this checker's own three mistakes.

### No keeper left

In seed 55047 of the audit, seven of eight members were wiped. The survivor was no keeper of four streams, and had trimmed them beyond their floors, which lagged on the starved machine.
The others skipped to those floors, and then waited for blocks that nobody had. Limit 34 allows that stop. But no log named `roster floor` (P65), and the origins only said that they were fetching from the survivor.

The episode then wiped the survivor too, although its demand for progress had failed. So every disk was lost (limit 18), and the verdict lists 14 broken promises. An operator who distrusts the node that everybody waits for could do the same.

It recurs at will among six members: let a named consumer hold a stream's floor, wait until another member has trimmed beyond it, and wipe all but that one.
Plain `roster floor` then signs the old floor again, and changes nothing. `--at-end` ends the wait. That has [since been mended](bug-no-keeper-left.md).

### The runs

All 77 episodes of the audit were played between these commits. The code was final at a7a8ecf7.

| commit | seeds | what was played | outcome, beyond But 1 |
| --- | --- | --- | --- |
| a draft of bff9c66a | 55022 | the second checker: joins, and one wipe after another among nine | **Q4** |
| a later draft | 55032, 55036 | the audit: revocations, rivals and forgeries | **7 and 61** |
| bff9c66a | 55041 to 55048 | the audit, parts 1 to 8 of 16 | **68** in 55042, **71** in 55045, and **[55047](#no-keeper-left)** |
| 66c18720 | 55032, 55042 and 55045 again | the episodes that had broken 7, 61, 68 and 71 | kept |
| 66c18720 | 55064, 55068, 55069, 55072, 55076, 55080 | 17 more episodes | **27, 33 and 34** in 55068 |
| a7a8ecf7 | 55084, 55088, 55092 | the audit: 17 episodes | 46 kept, none broken, 13 not tried |
| a7a8ecf7 | 55083, 55086 | the second checker: 12 episodes, 37,719 receipts, 123 faults | kept |
| a7a8ecf7 | 55005 again, 55081, 55085 | unique payments: failovers, and changes of the roster | kept |

- **61 was the product's fault.** An origin was cut off for two retentions while one producer was revoked. It then set aside 25 saved batches of its *other* producers as too old, with no disk lost. Mended in 3635e14f.
- **7** needed porting: `Describe` gives a late number until its origin learns of the boundary (4c8d2b2b).
- **71:** the audit still sent the old greeting, so no key got a session (2269207c).
- **27, 33 and 34:** an episode wanted a roster in force without a quorum. The removal took effect four minutes late, when those batches were past their retention and consumed. It now waits for the healing (af0daa09), and 55069 kept all. So it no longer releases the guest *before* the disk is lost.
- **68:** at a load of about 250, a member of weight 3 saved less than one of weight 1. That episode alone kept it at a load of about 40. Nothing was mended, so weights may not hold on a starved host.
- **Q4:** one reader of cuts had minutes of backlog, and did not end it within 120 s. It read five cuts a second under load, and 39 once its process was idle.

A second reader accepted the three ports. The changes that committed rosters and boundaries made to the audit were read too, and follow the changed promises. No outside check now raises the alarm for conflicting rosters.
All three checkers missed a further split of failover, with a standby at every member and a partition of two against two. Another tester found it.

At bff9c66a, 31 of 35 reproductions of clients, custody and stores showed nothing, H9 on btrfs showed, and three could not run. At a7a8ecf7 three of the six of answers showed nothing, and three could not run.
Those six need a waiver, a bare majority, or health in "dead and damaged". Their adapted copies showed nothing at a7a8ecf7, where founding with TLS and the upgrade from 0.1 also worked again.

### Half an hour of heavy use, again

At 66c18720, with seed 55060, among five members. It was not repeated at a7a8ecf7.

| | |
| --- | --- |
| time, and turns | 1,837 s, fourteen: 14 kills, 8 losses of power and 6 cuts; 13 of them amid a trim |
| saved, and replayed | 218 GB in 1,907,249 batches, and 203 GB |
| lost, repeated, altered or out of order | none. It drained in 0.3 s, and all disks passed `verify` |
| mean rate | **119 MB/s.** The worst turn saved 78 of the 130 offered. The two at a load under 70 saved all 130 |
| catching up | 30 to 86 s; the run's end cut the last one short |
| peaks | 13.8 GB on the one real disk, near which the test held its load back for some 32 s; 1,172 MB of memory |

### Each promise at a7a8ecf7

| by the second checker | promises |
| --- | --- |
| kept | P1, P3, P5a, P5b, P6 to P26, P28, P29, P31 to P35, P50, P55, P56, P60, Q1 to Q7, T1 and O1 to O4 |
| broken | P2 and P5c as But 1 admits: 1,067 uncommitted batches of origins that lost their disks. Of those, 1,063 were set aside with an alarm, as older than the retention of 15 s. P65 [stays broken](#no-keeper-left) |
| kept only at earlier commits | P4 at 659fd0a6, and P41 |
| not checked | P27, P30, P36, P38 to P40, P42 to P49, P51 to P54, P57 to P59, P61 to P64, P66 and P67. The audit covers most of these, but for hostile members |

Of the audit's promises, 24, 39, 47, 58, 62 to 64, 66 to 68 and 70 to 72 were kept only at bff9c66a or 66c18720.
