# What the changes of 0.7.0 came to together

`five-continents` with seed 2, at full length, on a virtual AMD EPYC with 32 cores. The two commits ran in turn. No run had a violation.

| | share | worst origin | p50; p99, ms | core-seconds a GB | cores stolen |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 (02578b0a) | *0.904* · 0.924 · 0.922 | *0.896* · 0.918 · 0.918 | *492* · 434 · 441; *681* · 508 · 521 | *18.9* · 18.1 · 17.8 | 6.0 · 0 · 0 |
| 3d9703fb | 0.926 · 0.924 · 0.925 | 0.919 · 0.915 · 0.918 | 399 · 385 · 390; 533 · 480 · 472 | 21.4 · 21.6 · 21.4 | 0 · 0 · 0 |

The run in italics was not valid. The median is about 45 ms sooner than in 0.3.0, and 15 to 20 sooner than [in 0.6.0](figures-of-0.6.0.md), on another machine. The p99 is no better than that of 0.6.0.
The worst origin's p99 is later than in 0.3.0: 599 to 617 ms, against 555 and 562. The first run of 3d9703fb took 35 s to ramp up, and we do not know why.

**The CPU has risen by a fifth.** We put most of that down to [working in small turns while cores are idle](where-sixty-wait.md), but did not time that commit against its parent. These runs also erase again, which those of 0.6.0 hardly did.
Nor were [the backlog's requests](bug-crawling-backlog.md) and [the narrow origins' turn](narrow-origins.md) timed alone among sixty real nodes.
