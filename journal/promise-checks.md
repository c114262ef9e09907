# Checking the promises

Every run against [the frozen list](../docs/promises.md), the bad ones too. No seed was played twice.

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

- **57**: after five of six disks were wiped, nobody trimmed. That is the price of L11: too few were left to say which consumers there had been. The episode now demands the stand-ins, removes them, and then demands trimming.
- **24** was the check's fault. A node that held one side of a fork was wiped later, and fetched the other. It then told its ledger, truly, both of the fork and of another history.

The reproductions at `b675e62`, at a load of 96 to 69: 52 showed nothing, 24 still showed their bugs, and three could not run.
