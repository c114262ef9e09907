# What the gains of 0.6.0 came to together

`five-continents` with seed 2, at full length, on a virtual AMD EPYC with 32 cores. The two commits ran in turn. Every run was valid, and none had a violation.

| | share | p50; p99, ms | core-seconds a GB | cores stolen |
| --- | --- | --- | --- | --- |
| 0.3.0 (02578b0a) | 0.924 · 0.924 · 0.923 | 432 · 439 · 435; 508 · 520 · 509 | 21.3 · 19.8 · 19.5 | 1.0 · 0.5 · 0.1 |
| 6d16ba3b | 0.928 · 0.927 · 0.929 | 427 · 407 · 404; 518 · 480 · 473 | 21.6 · 20.6 · 20.0 | 1.1 · 0.7 · 0.1 |

[Serving the pivotal voters first](pivotal-voters.md) gives about 30 ms at p50 and 35 at p99. The gain was gone in the run from which a core was stolen, and the worst origin's p99 did not improve.
[The savings of CPU](costs-of-commits.md) undo most of 0.5.0's rise, and no more. As in 0.5.0, trimming lags so far that these runs erase little or nothing, where those of 0.3.0 do.

Two smaller changes were taken back, since each made a test of crowded hosts fail: [catching up that yields](catching-up.md#the-first-seconds-of-a-return), and [earlier splicing](costs-of-commits.md#what-we-tried).
[The work on late threads](late-threads.md) is not in this release either.

## An upgrade and the order, among sixty

These are single runs of 6d16ba3b on a machine of the same kind. All were valid, and none had a violation.

| | |
| --- | --- |
| `rolling-upgrade`, from 0.5.0 | Bystanders kept 0.997 of their rate, at a p99 of 502 ms. Their worst batch took 1,325 ms. A member saved again within 2.4 s. |
| `five-continents --ordered`, seed 2, 8 s and 15 s scored | A share of 0.928. From saved to ordered at the last member, p50 was 1,269 ms and p99 1,392. |
| the same at half load | 931 and 1,074 ms |
| `region-lost --ordered`, 8 s and 40 s scored | **Bystanders waited for up to 27.7 s,** though the region was away for 20. The target is 3. The wire carried 2.7 times the payload, and 5,153 batches were refused, the region's own included. |

Two things are not traced. With 42 of 60 voters left, the order seems to stand still, and to load the links while it does. Its echoes are one-off messages to every voter, which is our first suspect. [That guess was wrong](order-without-a-region.md).
And the upgrade's disks ended with 1,809 MB each, which is all that was saved in 195 s. So nothing was erased while a member restarted every three seconds, though the retention was 10 s. [That is traced now](bug-busy-streams-untrimmed.md).
