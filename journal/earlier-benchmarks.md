# The benchmarks of earlier builds

These figures were once the published ones, and the newest come first. [The benchmarks](../docs/benchmarks.md) have the present ones.
The sections from [`6b1bea9`](#at-6b1bea9) on are also from before every node checked every producer's signature.

## The first builds with votes

Shortened runs on fresh machines, with no violation. `true-rates` is [a trial build](threads-follow-the-load.md) near `cc13e7ef`, `region-lost` is `47646096` with tentative readers, and [the others](small-rates.md) are `49333027`.

| scenario | W, M | target | measured | |
| --- | --- | --- | --- | --- |
| `five-continents` | 6, 6 | the promise, aiming for 0.93 | 0.923 · 0.920 · 0.921; 0.899 · 0.900 · 0.895; 520 · 523 · 527 ms | met; **the aim is missed** |
| its core-seconds a GB | | half of the first release's 19.7 · 18.7 · 19.7 | 21.8 · 20.3 · 19.2 | **missed** |
| the same with `--scale 5` | 6, 6 | the promise | 0.585; 0.562; 744 ms | **missed** |
| `small-payments` | 5, 4 | none refused; 600 ms; half of the first release's 80 core-seconds a GB | 0; 349 · 307 · 306 ms; 71 · 67 · 64 | **the CPU is missed** |
| `thousand` | 62, 12 | none refused; 600 ms | 0; 2,520 ms | **missed** |
| the same, with 14 cores for the nodes | 50, 30 | 5 s; `wire_expansion` under 2 | 21 s; 1.45 | **the p99 is missed** |
| `true-rates` | 6, 8 | 0.93; 0.90; 600 ms | 0.88; 0.84; 529 ms | **the shares are missed** |
| `ordinary-day`, at `e142fabc` | 15, 80 | bystanders: 0.95 and 600 ms; saving again in 5 s | 0.996 and 420 ms; 2.3 s | met, but [one seed of three had not drained in 80 s](slow-starts.md) |
| `region-lost` | 8, 54 | bystanders: 0.85 and 600 ms; caught up in 25 s | 0.962 and 528 ms; 22.3 s | met |

Other runs of these fell in a spell when the host withheld 8 to 11 cores, and **all of those missed**. `five-continents` then carried 0.47 and 0.75, where the first release carried 0.89 and 0.90.
[The journal](late-hosts-in-the-lab.md) has every run.

### From slightly earlier builds

All have votes, but most score tentative readers, and are from before relays were chosen by their queues. They are shortened, and from fresh machines unless the row says otherwise. Each link has the commit, the command and every run.

| case | target | measured | |
| --- | --- | --- | --- |
| [`five-continents --certificates`](carrying-votes.md#in-the-lab), development | the promise; certificates in 900 ms | 0.918; 0.906; 449 ms; 610 ms | met |
| [`long-absence`](compaction.md) | the disks grow by 3,000 MB at most | 3,863 MB, in one run | **missed** |
| [`full-rate`](bytes-off-the-engine.md#the-figures) | share 0.90; p99 < 600 ms | 0.45 to 0.50; 3,278 to 4,454 ms | **missed**; the lab was not valid |
| [`member`](bytes-off-the-engine.md#the-figures) | 690 MB/s in; 10 Gbit/s out; adds 10 ms at p99; 1.9 cores | 691; 9.98; 12 to 13 ms; 3.1 cores | **the delay and the cores are missed** |
| with `--coalesced 1` | 1,250 MB/s in; 10 Gbit/s out | 1,224 to 1,245; 9.9; 17 to 24 ms, on 5.5 to 5.8 cores | within about 2% |
| at its peak | 2,500 MB/s in; 20 Gbit/s out; 25 ms; 7 cores | 1,135 to 1,459 read; 19.9; 4.7 to 6.4 s; 10.3 to 11.1 cores | **missed**: the one subscription falls behind |
| [`member-on-disk --in 1400`](direct-writes.md) | all of it; no pause over 100 ms | 1,406 · 1,156 · 1,123 MB/s; 147 · 591 · 356 ms | **missed** |
| [catching up on 1.7 GB, on a shared disk](reading-old-blocks.md#who-reads-and-who-slows-the-origins) | 80% of the spare link; the others keep 0.95 | 40%; 0.997, in one run. On 10 GB and a starved host, 0.20 | **missed** |
| [batches of 512 bytes, received](eight-at-a-time.md#every-run) | 500,000 a second on 6 cores | development: 503,000 on 4.5; fresh: 452,000 to 494,000 on 9.7 | met only with IFMA |
| saved by one origin | 200,000 a second | development: 195,000; fresh: 91,000 | **missed** |
| under four times the load | 90% of that | development: 196,000; fresh: 46,000 to 108,000 | met only with IFMA; the lab was not valid |

### Simulated

[The simulator](../sim/README.md#the-flow-simulator) has no CPU limit. These are seed 1. Rows marked *committed* are [for default readers](time-to-commit.md#the-result). The others are for tentative readers, of [an earlier build](queues-as-prices.md#the-result).

| scenario | target | simulated | |
| --- | --- | --- | --- |
| `two-hundred-full` | 0.85; 0.75; 750 ms | 0.904; 0.757; 660 ms | met |
| `big-batches` | the promise | committed: 0.915; 0.905; 646 ms | **missed** |
| `bad-evening` | 550 ms; worst window 750 | committed: 395 ms; 738 | met |
| `policers` | 0.87; 650 ms | committed: 0.889; 674 ms | **missed** |
| `random --wide --scale 4`, up to 95 members | nine in ten keep the promise | committed: 22 of 33 | **missed** |
| `narrow-downlink` | the promise | 0.910; 0.899; 259 ms | met |
| `eight` | the promise | 0.929; 0.912; 386 ms | met |
| `stalled-relay` | bystanders' p99 < 600 ms | 322 ms | met |
| [`five-continents --load 0.144`](a-lost-region.md#the-last-tenth-of-load), 90% of the optimum | tentative p99 ≤ 330 ms | 409 ms; committed, 560 | **missed** |

## Before votes

On the development machine when idle (32 cores, 500,000 to 590,000 signature checks a second), at full length, with no violation. Runs are of `306ef52` unless a commit is named, and dots part the seeds.

| scenario | target | measured | |
| --- | --- | --- | --- |
| `--scale 5` | 0.85, 600 ms | `acdee1c`: 0.745; 1,998 ms | **missed**: [the host was slow to supply memory](a-cheaper-node.md#two-stalls-that-were-the-labs) |
| on 14 cores | 0.60, 900 ms | `fd1f1a3`: 0.921; 466 ms | met |
| `two-hundred` | none refused, `submit_p99_ms` < 600 | 0 · 0; 573 · 513 | met |
| `thousand`, a minute on 16 cores | the same latencies within 30 s | `287c9ca`: about 21 s. Meanwhile batches took up to 71 s, and 1,501 were refused | met |
| `crashes` | caught up in 15 s | 14.1 s | met |
| `away-at-peak` | 30 s, bystanders' share 0.88 | `4118ebe`: 26.0 s; 0.905 | met |
| `shallow-buffers` | 0.915, 600 ms | 0.931; 317 ms | met |
| `bursty-loss` | 0.90, 600 ms | 0.916; 596 ms | met, barely |

`c2b03ca` and `306ef52` in turn, on a fresh and weaker machine (32 cores, 355,000 to 446,000 checks a second). Seeds 1 · 2 · 3, with no violation. *Short* is `--warmup 12 --measure 15`.

| scenario | commit | share | worst origin | p99, ms | |
| --- | --- | --- | --- | --- | --- |
| `--scale 5` | `c2b03ca` | 0.44 · 0.43 · 0.46 | 0.43 · 0.41 · 0.45 | 1,145 · 967 · 1,430 | under 1 core idle |
| | `0fdbf25` | 0.50 · 0.48 · 0.50 | 0.48 · 0.47 · 0.48 | 565 · 583 · 543 | 3 to 4 idle |
| on 14 cores, short | `c2b03ca` | 0.72 · 0.78 · 0.61 | 0.70 · 0.73 · 0.57 | 603 · 620 · 911 | |
| | `306ef52` | 0.89 · 0.87 · 0.84 | 0.85 · 0.83 · 0.76 | 618 · **1,687** · **952** | the lab was not valid in the third |
| `two-hundred` | `c2b03ca` | 0.99 · 1.00 · 1.00 | 0.89 · 0.90 · 0.86 | 835 · 820 · 801 | 128 · 101 · 0 refused; `submit_p99_ms` 2,625 · 2,372 · 948 |
| | `306ef52` | 1.00 · 1.00 · 1.00 | 0.89 · 0.90 · 0.91 | 459 · 471 · 515 | none refused; 551 · 572 · 655 |

On 14 cores the newer commit carries more but later, and misses the target of 900 ms. We have not looked for the cause.
The lab has changed between the two commits too: it [no longer stalls the nodes whose disks it watches](a-cheaper-node.md#two-stalls-that-were-the-labs).

## Rough networks

`fbf9c51` on another such machine, full length, default settings; [every column](../docs/benchmarks-rough.csv). One run each, unless three are given. No run had a violation, the lab
was valid in all, and no node took over 78 MB. "The promise" is a share of 0.90, a worst origin of 0.85, a `saved_size_ratio` of 0.9 and a p99 under 600 ms.
With sixty members only 2 to 9 cores were idle, and the simulator, which has no such limit, meets most of the rows that are missed here.

| scenario | target | measured | |
| --- | --- | --- | --- |
| `jittery` | share ≥ 0.95, `submit_p99_ms` < 750 | 0.999 · 1.003 · 1.000; 466 · 453 · 452 | met |
| `untold-restart` | bystanders: share ≥ 0.90, p99 < 600 | 0.999 · 0.999 · 0.998; 228 · 229 · 224 | met |
| `one-narrow-of-eight` | the promise | 0.936 · 0.938 · 0.939; worst origin 0.876 · 0.858 · 0.881; 317 · 328 · 317 ms | met |
| `big-batches` | the promise | 0.928; worst origin 0.909; 562 ms | met |
| `five-continents` | 0.93, worst origin 0.92, 330 ms | 0.910 · 0.900 · 0.897; 0.895 · 0.884 · 0.885; 461 · 486 · 500 | **missed** |
| `real-map` | 0.93, worst origin 0.92, 400 ms | 0.901; 0.876; 650 | **missed** |
| `cold-start` | `ramp_s` ≤ 8, p99 < 600 | 42; 593, at a share of 0.803 | **missed** |
| `away-at-peak` | bystanders' share ≥ 0.88, `catch_up_s` ≤ 30 | 0.868; 57 | **missed** |
| `opening-bell` | worst window < 600 ms, `recovery_s` ≤ 4 | 686; 2.0 | **missed** |
| `drift` | `recovery_s` ≤ 4, worst window < 600 ms and ≥ 0.6 | 4.5; 714; 0.75 | **missed** |
| `shallow-buffers` | the promise | 0.810; worst origin 0.801; 551 ms | **missed** |
| `bursty-loss` | the promise, worst origin's p99 < 750 | 0.861; worst origin 0.852; 655 ms; 815 | **missed** |
| `rough-core` | share ≥ 0.97, worst window < 720 ms | 1.000; 846 | **missed** |
| `two-hundred`, `true-rates` undeclared | | not run | |

## At `6b1bea9`

Sixty nodes on five continents carried 0.945 of the optimum, with a p99 of 371 ms. A thousand nodes on one machine had a p99 of 458 and 490 ms.
No run of Tallyrun had a violation. **Missed:** recovery on `drift`; one node at 10 Gbit/s, in all but one run; `lossy`'s p99 and a thousand's control traffic,
each in one run; and a thousand saturated in the simulator.

![Share, fairness and p99 beside direct sending and NATS, and latency against load](../docs/images/headline.png)

## How they were measured

Figures are from commit `6b1bea9`, or from `f962ead`, which is the same product, unless another is named. Unless it is called simulated, a figure is from [the lab](../docs/lab.md): real processes on
an **emulated** network with real delays. The sixty-site scenarios are **scaled down to 1/50** of real rates and batch sizes. Origin logs are on a
real disk, with syncs; replica stores are **memory-backed**. Encryption, signatures and checks are always on, and settings are the defaults.

    make bench BENCH="scenarios/NAME.toml --seeds 1,2,3"
    build/bin/tallyrun-lab run scenarios/NAME.toml --seed N --json report.json    # with each section's options
    tools/report-rows report.json                                                # a row of benchmarks.csv
    make plots

Both machines are virtual, with 32 cores and 125 GiB, on hosts that have other tenants. The **quiet** one was fresh and ran nothing else.
The **development** one was idle unless it is called busy. The same code tends to score better there, so compare only within a machine.
[benchmarks.csv](../docs/benchmarks.csv) has the tables' runs, with more columns. [Separate machines](../docs/benchmarks-hosts.md) have their own page, which names its commits.

## The targets

`f962ead`, quiet machine, full length, one round of all scenarios for each seed.

| scenario | figure | target | seeds 1 · 2 · 3 | median |
| --- | --- | --- | --- | --- |
| `five-continents` | `share_of_optimum` | ≥ 0.90 | 0.945 · 0.945 · 0.945 | met |
|  | `worst_origin_share` | ≥ 0.90 | 0.937 · 0.937 · 0.939 | met |
|  | `p99_ms` | < 600 | 371 · 368 · 378 | met |
|  | `worst_origin_p99_ms` | < 600 | 399 · 407 · 413 | met |
| `misinformed` | `share_of_optimum` | ≥ 0.90 | 0.945 · 0.944 · 0.944 | met |
|  | `worst_origin_share` | ≥ 0.85 | 0.920 · 0.923 · 0.910 | met |
|  | `p99_ms` | < 600 | 366 · 370 · 366 | met |
| `narrow-downlink` | `share_of_optimum` | ≥ 0.90 | 0.933 · 0.933 · 0.934 | met |
|  | `worst_origin_share` | ≥ 0.85 | 0.923 · 0.925 · 0.923 | met |
|  | `p99_ms` | < 600 | 321 · 322 · 320 | met |
| `lossy` | `share_of_optimum` | ≥ 0.90 | 0.933 · 0.929 · 0.923 | met |
|  | `worst_origin_share` | ≥ 0.85 | 0.927 · 0.920 · 0.898 | met |
|  | `p99_ms` | < 600 | 491 · 517 · 620 | met; **one run missed** |
| `eight` | `share_of_optimum` | ≥ 0.90 | 0.936 · 0.936 · 0.935 | met |
|  | `worst_origin_share` | ≥ 0.85 | 0.921 · 0.924 · 0.923 | met |
|  | `p99_ms` | < 600 | 346 · 346 · 348 | met |
| `busy-few` | `refused` | 0 | 0 · 0 · 0 | met |
|  | `submit_p99_ms` | < 600 | 291 · 283 · 285 | met |
| `stalled-relay` | `bystander_p99_ms` | < 600 | 331 · 360 · 348 | met |
|  | `bystander_max_ms` | < 1,000 | 455 · 512 · 473 | met |
|  | `catch_up_s` | ≤ 5 | 2.1 · 2.0 · 2.1 | met |
| `drift` | `recovery_s` | ≤ 8 | ∞ · ∞ · ∞ | **missed** |
|  | `plan_churn` | ≤ 0.02 | 0.003 · 0.003 · 0.004 | met |
| `crashes` | `violations` | 0 | 0 · 0 · 0 | met |
|  | `catch_up_s` | ≤ 15 | 9.0 · 9.2 · 9.6 | met |
|  | `peak_rss_mb` | ≤ 256 | 106 · 95 · 111 | met |
| `full-rate` | `share_of_optimum` | ≥ 0.90 | 0.451 · 0.453 · 0.469 | **missed** |
|  | `p99_ms` | < 600 | 2,802 · 2,649 · 3,321 | **missed** |
|  | `node_cores` | ≤ 8 | 5.0 · 4.9 · 5.0 | met |
|  | `peak_rss_mb` | ≤ 4,096 | 2,711 · 2,882 · 2,695 | met |

None of the 30 runs had a violation. The lab was valid in all but the three of `full-rate`. The host withheld 13, 19 and 57 core-seconds
in the three rounds, of twelve minutes each.

- **`lossy` has little room.** One run's p99 was 620 ms, and the worst origin's own p99, which has no target there, was 606 · 611 · 754.
- **`drift` misses `recovery_s` in every run**; `65e1863` missed it in two of three. The last window before a change holds batches that the change
  catches in flight, and if over 1% are late the score is infinite. Without those it was 2.5 · 2.2 · 2.3 s. The scoring now leaves them out,
  but these runs were scored before that. The whole run's p99 was 408 to 433 ms. See [collapsing links](collapsing-links.md).
- **`crashes`** caught up in 11.6 to 12.0 s when **simulated** at `dd7647b`. In the runs above, bystanders
  saw a p99 of 1,047 · 621 · 627 ms, which has no target there.
- **`full-rate`** has [its own section](#one-node-at-full-rate).

On networks that nobody tuned for, the simulator [missed some promise in 28 of 136](unseen-workloads.md) (`e7d239e`).

## Against the baseline

The **baseline**, where the main job first worked, is `84b8739`. The next commit, `a3b7472`, only adds tests, and is the first with the lab.
Quiet machine, full length. `65e1863` and `f962ead` ran in turn, and the baseline on an earlier occasion. Each ran its own lab. Seeds 1 · 2 · 3:

| scenario | commit | share | worst origin | p99, ms | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- |
| `five-continents` | `a3b7472` | 0.886 · 0.900 · 0.890 | 0.851 · 0.870 · 0.864 | 533 · 449 · 481 | 0 · 0 · 0 | no · no · no |
| `five-continents` | `65e1863` | 0.926 · 0.939 · 0.939 | 0.913 · 0.930 · 0.931 | 400 · 371 · 374 | 0 · 0 · 0 | yes · yes · yes |
| `five-continents` | `f962ead` | 0.945 · 0.945 · 0.945 | 0.937 · 0.937 · 0.939 | 371 · 368 · 378 | 0 · 0 · 0 | yes · yes · yes |
| `lossy` | `65e1863` | 0.853 · 0.852 · 0.762 | 0.828 · 0.831 · 0.715 | 815 · 687 · 1,024 | 0 · 0 · 0 | yes · yes · yes |
| `lossy` | `f962ead` | 0.933 · 0.929 · 0.923 | 0.927 · 0.920 · 0.898 | 491 · 517 · 620 | 0 · 0 · 0 | yes · yes · yes |

The baseline's lab had clients that ran late for 15 to 31% of their work, so its figures are not valid by its own rule, and part of the gain may be the lab's.
In both scenarios every run of `f962ead` carried more than any of `65e1863`. Between them came [slack for a late host](a-late-host.md), and a cheaper lab.
The host withheld 263 core-seconds from the third round of `65e1863`, against 11 and 5 from the others, which may explain its worst `lossy`.

## Against direct sending and NATS

`five-continents --system S --warmup 10 --measure 10` (**shortened**), development machine, in turn, by seed:

| system | share | worst origin | p99, ms | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- |
| Tallyrun | 0.946 · 0.947 · 0.947 | 0.917 · 0.922 · 0.921 | 358 · 358 · 358 | 0 · 0 · 0 | yes · yes · yes |
| direct | 0.930 · 0.931 · 0.931 | 0.163 · 0.161 · 0.159 | 588 · 585 · 612 | 0 · 0 · 0 | yes · yes · yes |
| NATS | 0.690 · 0.693 · 0.707 | 0.077 · 0.086 · 0.060 | 6,019 · 6,869 · 6,319 | 27 · 8 · 27 | yes · yes · yes |

- **Direct sending carries nearly as much in all**, because here nearly every origin offers enough to fill its own uplink. Relaying buys fairness
  and a shorter tail. Direct origins are admitted at 0.94 of what their true uplinks allow; no other rate was tried.
- **NATS** ran with `--patience 8 --drain 15`, [set up as we knew best](../lab/README.md#nats-as-a-peer). Its violations are of `seen_before_receipt`, which it does not promise.

## Where the rest of the optimum goes

The three `five-continents` runs of the targets. There the uplinks bind, so the optimum is all of them filled with nothing but batches.
Goodput and idleness are the lab's measurements. The other parts come from the nodes' counters, which are sampled over a
slightly different period.

| percent of all uplinks | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| goodput | 94.5 | 94.5 | 94.5 |
| blocks: headers and signatures | 0.5 | 0.5 | 0.5 |
| packets: IP, UDP, seal and frame | 4.2 | 4.1 | 4.2 |
| duplicates | 0.0 | 0.0 | 0.0 |
| control | 0.4 | 0.4 | 0.4 |
| idle uplinks | 0.4 | 0.4 | 0.4 |
| not explained | 0.0 | 0.0 | 0.0 |

The further aim, 0.93 with a p99 of 450 ms, is met in all three. Packet headers alone put the ceiling near 0.96.

## Latency against load

`five-continents --load-factor F --warmup 8 --measure 10` (**shortened**), development machine, one run each. The optimum is 13.81 MB/s.
A factor of 0.016 offers 10% of it, and 0.144 offers 90%. The plot's last point, saturation, is Tallyrun's first run beside the peers above.

| `--load-factor` | goodput, MB/s | p50, ms | p99, ms | refused | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- |
| 0.016 | 1.392 | 149 | 197 | 0 | 0 | yes |
| 0.048 | 4.081 | 164 | 218 | 0 | 0 | yes |
| 0.08 | 6.882 | 173 | 245 | 0 | 0 | yes |
| 0.112 | 9.691 | 204 | 295 | 0 | 0 | yes |
| 0.144 | 12.52 | 298 | 456 | 0 | 0 | yes |

## Faster links

`five-continents --scale X --warmup 10 --measure 10 --drain 15` (**shortened**), development machine, once each. 2.5 is 1/20 of real rates, and 5 is 1/10.

| `--scale` | goodput, MB/s | share | worst origin | p99, ms | idle cores | the lab's cores | largest node, MB | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2.5 | 32.86 | 0.952 | 0.922 | 365 | 5.8 | 5.9 | 79 | 0 | yes |
| 3.5 | 45.8 | 0.947 | 0.923 | 391 | 3.0 | 6.9 | 93 | 0 | yes |
| 5 | 60.93 | 0.882 | 0.796 | 826 | 0.9 | 7.1 | 254 | 0 | yes |

**CPU ran out** at 1/10. At `65e1863` it did at 1/20, with 0.841 and 745 ms.

**Simulated**, at real rates: `tallyrun-sim scenario scenarios/five-continents.toml --scale 50`, with the file shortened to 9 s
of warm-up and 4 s scored, once. It carried 661 of 691 MB/s, or 0.957, with the worst origin at 0.911 and a p99 of 354 ms.
Headers allow 0.958, and so short a period may flatter. [The simulator](../sim/README.md#the-flow-simulator) has no CPU limit.

## One node at full rate

`full-rate`, full length, both stores **memory-backed**. **Missed:** the targets are a share of 0.90 and a p99 under 600 ms. Cores (8) and memory (4,096 MB) are
within theirs; the aim of four cores is missed. For this scenario the lab [gives its own threads and the nodes separate cores, and warms the stores' memory](../lab/README.md#the-machine).
On the quiet machine, in turn, each commit with its own lab:

| commit | seed | goodput, MB/s | share | p99, ms | cores | largest node, MB | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `65e1863` | 1 | 947.4 | 0.505 | 1,413 | 5.4 | 2,281 | 0 | no |
| `65e1863` | 2 | 935.7 | 0.499 | 1,108 | 5.4 | 2,281 | 0 | no |
| `65e1863` | 3 | 858.5 | 0.458 | 4,053 | 5.1 | 3,000 | 0 | no |
| `f962ead` | 1 | 846.5 | 0.451 | 2,802 | 5.0 | 2,711 | 0 | no |
| `f962ead` | 2 | 849.0 | 0.453 | 2,649 | 4.9 | 2,882 | 0 | no |
| `f962ead` | 3 | 880.0 | 0.469 | 3,321 | 5.0 | 2,695 | 0 | no |

The lab's clients ran late for 10 to 22% of their work at `65e1863`, and for 4 to 5% at `f962ead`. The limit is 1%, so all six runs are **not valid**.
They show no gain: **the newer commit's median is worse**, in share and in p99, though the ranges overlap. Its repairs took 3 to 5% of the uplinks,
against 1.3% at most. We have not found out why.

The development machine did better, but only one run of three met both targets:

| seed | goodput, MB/s | share | p99, ms | cores | MB | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,331 | 0.710 | 3,027 | 5.3 | 2,782 | 0 | yes |
| 2 | 1,730 | 0.922 | 651 | 5.7 | 2,281 | 0 | yes |
| 3 | 1,785 | 0.952 | 314 | 5.3 | 2,280 | 0 | yes |

The first began seconds after the soak had ended. [Four runs shortly before](full-rate.md), three of them shortened, gave 0.951 to 0.957 and 226 to 337 ms.
At `104b6ff`, six gave 0.58 to 0.89.

**Simulated**, with no CPU limit, seeds 1 to 8 give 0.956 to 0.957, with a p99 of 236 to 301 ms. At `65e1863`, [half of the seeds stayed behind after one loss](sharing-a-downlink.md).

**One origin on the real disk**: `lab/one-origin-large.toml` (256 KiB), development machine, 6 s scored, once.

| scenario | goodput, MB/s | p99, ms | refused | cores | largest node, MB | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `one-origin-large` | 301.1 | 18 | 0 | 1.1 | 2,277 | 0 | yes |

Of batches of 512 bytes, one origin saves about 200,000 a second with AVX-512 IFMA. [The journal](eight-at-a-time.md#every-run) has the commands, every run, and a machine that saved 91,000.

## From ten nodes to a thousand

`thousand`: 1,000 processes on the development machine, full length, 96 kB/s in all.

| seed | p50, ms | p99, ms | refused | largest node, MB | idle cores | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 248 | 458 | 0 | 50 | 9.7 | 0 | yes |
| 2 | 253 | 490 | 0 | 50 | 8.0 | 0 | yes |

Both runs met the targets for p99, refusals and memory. Control took at most 2.12 and 1.71% of an uplink, against a target of 2%, so the first **missed** that.
The slowest batch took 0.85 and 4.8 s. We suspect a stream's last datagram, whose loss shows only with the next heartbeat.

**A replan** meets its target, except at worst. It took 1.15 ms in the median, 8.3 at the 90th percentile and 61.6 at worst, against a target of 10. Those are twenty replans of real
nodes at about `1754eb5`, and include waiting for a core on a machine that was 80 to 90% busy.

**With fifty nodes killed** for 10 s (`lab/fifty-kills.toml` appended), once. The p99 of all batches and the refusals **miss** their targets, as they must while
receivers and origins are dead for longer than that. The others are met; control took 1.97%.

| seed | p99, ms | bystanders' p99 | caught up in, s | refused | largest node, MB | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 13,110 | 518 | 7.6 | 69 | 50 | 0 | yes |

At `65e1863` catching up took 52 s. In [shortened runs beside other work](fifty-come-back.md), the bystanders' p99 was 640 and 750 ms.

![CPU, memory and control bytes of the median node](../docs/images/growth.png)

`tools/resize-scenario scenarios/thousand.toml N` gives the same mix and total load on fewer nodes. One run each, **shortened** to 20 s of warm-up and
20 s scored, on the development machine. The last row is the first full run above. Cores, MB and control are the median node's.

| nodes | p99, ms | refused | cores | MB | control, bytes/s | largest node, MB | violations | `lab_valid` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 165 | 0 | 0.036 | 36 | 10,600 | 37 | 0 | yes |
| 60 | 187 | 0 | 0.043 | 37 | 16,319 | 37 | 0 | yes |
| 250 | 215 | 0 | 0.028 | 37 | 18,309 | 40 | 0 | yes |
| 1,000 | 458 | 0 | 0.018 | 45 | 13,962 | 50 | 0 | yes |

- **CPU** does not grow, since every node receives the same load. It falls, because a node among many lets datagrams gather for longer, which costs latency.
- **Memory** grows by about 9 kB for each member.
- **Control** stays between 10 and 19 kB/s, because the heartbeat's period grows with n.

**Simulated, saturated: missed.** `tallyrun-sim scenario scenarios/thousand.toml --load 60`, with 70 s of warm-up and 10 s scored, reached 0.75 of the optimum
with a p99 of 2.8 s, once. That network cannot keep both promises, since [fan-out takes time](../docs/benchmarks.md#where-two-levels-stop-working).

## Half an hour of faults

`make soak`, seed 1, busy development machine, once: sixty nodes, 2.6 MB/s and random faults. Of 342,200 saved batches one was lost with
its disk; 1,626 were refused, and there was no violation. The longest catch-up took 3.1 s. Bystanders saw a p99 of 279 ms, and 4,079 at worst.
In the three thirds of the run the largest node had 57, 58 and 58 MB of memory, and 85, 85 and 94 MB on disk.

## Elsewhere

From older commits: [sharing a link with TCP](measuring-capacity.md#sharing-with-tcp); the trade-offs of [relay choice](relay-choice.md),
[loss repair](loss-repair.md) and [stalled relays](stalled-relays.md).

In [the fault simulator](fault-simulator.md#five-more-millions), 7 of a million new seeds failed at 0b4fcd9.

## Not measured

- `thousand` on the quiet machine, or three times; a replan's time at this commit.
- A valid run of `full-rate` on the quiet machine at this commit.
- Either peer at the baseline, or at full length.
- Sixty real nodes at real rates, and any real wide-area network.
