# Tests that failed now and then

Five tests on real processes each failed once on a busy machine, in code that passed at other times.

| test | the cause | what changed |
| --- | --- | --- |
| the lab under every kind of event | It counted receipts in a fixed time, and a sanitized node got a fifth of a core | [It waits for them](slow-starts.md). Simulated tests now have a lower priority, and fewer sanitized nodes run at once |
| a batch in doubt whose producer is revoked | A roster file no longer binds at a start. The retry could be saved before the voters had agreed | The file has the voters' signatures |
| the manual's drill of a fork | Its witness could be stopped while it held a batch that it had not seen commit. It then never delivered that history | The drill waits for the commit there |
| a governors' floor after every copy is lost | `tail` printed the right batch, after a notice that the commit had taken over a lease. We did not find out why it took so long | The test allows notices of waiting, and also checks the exit code |
| a flood of false `Sent` frames | False gaps used up a late host's requests | [The node is mended](bug-b121-flooded-and-starved.md) |

We first took the flood for a regression from parity. But at a load of about 150, 659fd0a6 failed two runs of three, and 66c18720 one of four.
A profile of one victim, which may not have stalled, had `Gaps::after` and `Requester::survey` at its top. That is the only lead.

1c3f5254 ran the floods after all else. A second reader objected that this only hides the bug, so it was taken back.

## The order of CI's steps

`.ci/run` used to run all its steps at once: three builds, clang-tidy, the simulator, the models, and two suites on real processes. That gave a load of over 200 on 32 cores, and which steps met depended on the compiler's cache. Sanitized nodes then got a small part of a core, and tests that count receipts on a real clock failed by chance.

Now the steps that need only CPU run first, and then each suite by itself, with its tests in parallel as before. No test's limits, timing or workload changed.

This mends nothing in the node, and it has a cost: that accidental starvation is what showed B2 and B121, and CI will seldom show their like again. To look for them, run `make test` beside a build.

## Three refusals, and what the tests now wait for

CI refused the same body of fixes three times. The last run lost 18.7 of 32 cores to its host.

| test | the cause | what changed |
| --- | --- | --- |
| the lab on eight saturated sites, and under every kind of event | They asked for 1,000 and 100 receipts in a fixed time. A sanitized node had 0.08 of a core | They wait for those amounts. Two tests in the flow simulator keep the times |
| the lab's confinement | It polled for a state that lasts three seconds | The lab reads each node's mask back from the kernel, before, during and after |
| one member among stand-ins | Its drain ended after three quiet seconds, and all that was unread counted as a violation | It drains until all is read, answered and sent, and names violations by kind. The period goes on until each figure has samples |
| `seeds` under ASan | A limit on processor time | [A limit on events](bug-sanitized-seeds-too-slow.md#the-limit-counts-events) |
| `net.1` under TSan | A race in the product: a worker read a count that only the protocol's thread may touch | The node is mended (02350456) |

**Counting only after the faults** had been tried, and taken back: a node that stalls between two faults would pass. So the events now wait too (`--saves-between`). In each of six calm stretches every site must save 17 batches, or the run fails.
That asks more than 100 in all did. But the waits keep recoveries from overlapping, so the same scenario is still played on its own times, with the amount afterwards.

A second reader found that the saturated test's first replacement let all its saves come after the load. So the load now goes on while anything waits. A third found two more. The test of `drive` had asked for 50 saves under the load, and counted them only after it. Its kill now waits for them, and 101 must follow the load.
Two tests of `HostileFlood` looked at the status only once the flood was over. They now wait for it to show a commit in the midst of it.

| not taken | why |
| --- | --- |
| playing again, more slowly, until the amount is reached | It is a retry, and a rare stall would pass |
| a scenario's clock that stands still | The judge compares real times of clients and disks |
| pausing with SIGSTOP in `make starved` | A stop interrupts calls, and collides with tests that stop nodes themselves. Loops of real-time priority take the cores as a host does |

**Weights.** At a load near 80, the 73 tests on a real clock used 0.06 to 1.4 cores each on average, and most under 0.5. Those that start the lab, the audit or a flood weigh three or four, and the rest one; under a sanitizer, half as much again.
Priorities are gone, since the two kinds of test no longer meet.

**What is still a window.** Drivers on several machines can only make an appointment, which their test sets 20 s ahead. The test that kills one of the lab's nodes has a minute for it.

**The main job after these fixes.** `tallyrun-lab run scenarios/five-continents.toml --warmup 10 --measure 20`, in turn on a fresh 32-core machine. No run had a violation, and the lab was valid in all.

| | share | p50 ms | p99 ms | cores stolen |
| --- | --- | --- | --- | --- |
| 02578b0a | 0.923 · 0.923 · 0.921 | 435 · 440 · 452 | 511 · 521 · 540 | 0.4 · 0.6 · 1.0 |
| cf368581 | 0.922 · 0.914 · 0.924 | 451 · 485 · 434 | 540 · 634 · 510 | 0.3 · 1.1 · 0.0 |

At full length, with seed 2:

| | share | p50 ms | p99 ms | cores stolen |
| --- | --- | --- | --- | --- |
| 02578b0a | 0.924 · 0.924 · 0.925 | 445 · 438 · 433 | 536 · 511 · 506 | 2.0 · 0.0 · 0.1 |
| 272eb848 | 0.923 · 0.923 · 0.923 | 458 · 449 · 459 | 544 · 536 · 544 | 0.5 · 0.0 · 0.0 |

So the fixes cost about 20 ms at p50 and 30 at p99. We suspect that [each commit is now stored before it is read](bug-b33-commit-published-unstored.md), but have not timed that by itself.

**CI's time.** With a warm cache on 32 cores, the builds and linters took 7 minutes, the simulated phase 8, and the plain tests, the demo and TSan 7. The real-clock tests under ASan took 9 minutes beside other work.

## The operator's drill under ASan

`shipping.guides` failed once, with no output kept. Under ASan, beside a load of 120, it failed four times in four at its last command, and on a quiet machine it passed four times in four.
The fault was the product's: 0.5.0 trimmed a removed member's stream after the retention, which the drill has made a second. The manual promises that it stays readable, and [that rule is back](watermarks.md#what-the-audit-found).
Two other steps also raced with that second, though neither was seen to fail. The drill now holds those two streams by consumers. One is at the removed member, so it stops counting with the removal.
