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
