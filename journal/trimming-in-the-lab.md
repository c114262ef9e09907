# Sixty members trim again

0.6.0 hardly trimmed its busy streams (B188). This compares it with 2e3f2a24, which has that fix and most of the others of 0.7.0. The two ran in turn, three times each, on a virtual AMD EPYC with 32 cores and nothing else to do. The replicas were in memory, and the retention is 10 s.

    build/bin/tallyrun-lab run scenarios/five-continents.toml --warmup 20 --measure 120 --seed 2

| | share | p50, ms | p99, ms | core-seconds a GB | all disks at most, GB | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 2265124f | 0.926, 0.928, 0.929 | 409, 404, 405 | 590, 486, 487 | 22.0, 20.2, 19.9 | 81, 82, 92 | none, but its lab does not judge trimming |
| 2e3f2a24 | 0.924, 0.923, 0.922 | 384, 378, 383 | 470, 462, 481 | 22.2, 23.3, 23.7 | 34, 27, 31 | none |

All replica stores, in GB, by seconds since the lab was started:

| | 20 | 40 | 60 | 80 | 100 | 120 | 140 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2265124f, second run | 10 | 25 | 40 | 56 | 70 | 72 | 80 |
| 2e3f2a24 | 10 | 21 | 21 | 24 | 33 | 23 | 22 |
| | 10 | 21 | 21 | 23 | 23 | 26 | 22 |
| | 10 | 24 | 24 | 26 | 27 | 28 | 28 |

The fast growth ends by 40 s. The third run crept up and never fell, so these runs do not prove a flat level.

The share is 0.004 lower, and the processor time about 15% higher. Neither was traced to a commit. Some of it may be the erasing that 0.6.0 left undone.

## After the last fixes

a67ce861 against 2265124f, in the same way on another such machine, but with the scenario's own 30 s. That is too short for the rule on trimming. No run had a violation.

| | share | p50, ms | p99, ms | core-seconds a GB | one disk in the end, MB |
| --- | --- | --- | --- | --- | --- |
| 2265124f; its first run was not valid | 0.929, 0.929 | 392, 400 | 460, 463 | 19.9, 20.1 | 678, 678 |
| a67ce861; 0.87 cores were stolen in its second | 0.924, 0.924, 0.924 | 401, 433, 387 | 495, 575, 485 | 23.1, 23.3, 21.7 | 326, 329, 328 |

So the shorter delays above did not repeat, and the costs did.

## With feature level 5

`five-continents`, seed 2, 20 s and then 70 s measured, three runs each in turn, on a virtual machine of 32 cores. All were valid, and none had a violation. The first run of 2265124f lost 2.4 cores to its host.

| | share | p50, ms | p99, ms | core-s a GB | all replica stores at 40 and 100 s, GB |
| --- | --- | --- | --- | --- | --- |
| 2265124f | 0.925 to 0.928 | 400 to 460 | 476 to 664 | 19.3 to 22.0 | 21 to 26, and 63 to 66 |
| 262f7eae | 0.924 | 381 to 388 | 470 to 488 | 21.2 to 22.7 | 20 to 24, and 25 to 26 |

The lower share and the higher cost are as before, and still not traced. The stores gain 1 to 5 GB in that last minute, so a flat level is not proven.
