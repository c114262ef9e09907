# H4: nodes throttled themselves for other programs' CPU

**Found by** the outside review of 88358b7.

**How it showed.** Seven nodes shared one core with twelve busy loops. After one batch of 16 MiB, its origin saved nothing for over a minute. With twenty loops,
[the checks of the promises](promise-checks.md) saw stalls of over two minutes.

**Cause.** A late host sends and takes in less, [for good reasons](one-host-controller.md). But nothing checked that this helped. The wait for a core was the same at any rate,
so the limits sank to their least and stayed there.

**Fix.** A limit is a guess, and `HostLimit` checks it. One that has been deep for long enough to drain any queue of our own, and has not cured the lateness, is taken back.
That lateness is then *ambient*, and only what clearly exceeds it counts. A slow disk or a CPU that is really short goes on passing what it did, so its limit never gets deep, and nothing ratchets up.
Each limit learns for itself: that relaying less does not help says nothing of the intake.

Another rule stuck beside it. A limit could at most double in a heartbeat, which among a thousand members is 5 s. One that was set while little was offered took a minute to open. It now climbs by the second.

**Tests.** `AHost.DoesNotKeepThrottlingItselfForAnotherProgramsWork` and the four after it.

**What failed.** One ambient lateness for both limits: a slow disk raised it, step by step, to 13 s. Letting it fade while a limit was in force: the limits came back for 20 s at a time.
Never falling by less than a twentieth: a network that is a little short of CPU lost 6 to 12% of its goodput.
Sending ahead for all of the ambient lateness: the pacer then lost little of the link's time, but a starved core carried no more, and a large network was slow to recover from a shortage.

**Cost.** No format changes. A machine that is far too small for its nodes looks like another program to each of them, so they now carry more there, and later. `eight`, simulated with `--cores`, seeds 1 to 3:

| cores | before: share; p99 in ms | now |
| --- | --- | --- |
| 0.7 | 0.93 · 0.93 · 0.92; 429 · 432 · 472 | 0.85 · 0.92 · 0.90; 427 · 422 · 431 |
| 0.5 | 0.59 · 0.60 · 0.60; 406 · 406 · 401 | 0.60 · 0.59 · 0.58; 416 · 384 · 401 |
| 0.3 | 0.24 · 0.23 · 0.24; 403 · 396 · 399 | 0.41 · 0.33 · 0.38; **1,477 · 2,660 · 1,848** |
