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
