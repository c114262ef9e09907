# The final figures, beside the first release

What did quorums cost, and what did the work on the data path gain? [The benchmarks](../docs/benchmarks.md) hold the figures to their targets. This entry has every run behind that page, and the older versions' runs.

There were three fresh 32-core machines (AMD Zen 3, 346,000 to 436,000 signature checks a second when undisturbed). Compare only within one. Dots part seeds 1, 2 and 3. Two numbers after a scenario are its seconds of warm-up and scoring.

## In turn with the first release

`a2d779ac` and `2269207c` took turns. The present lab ran both, the older with `--program OLD --feature-level 0`, and was valid in every run. The older has no commits, so its readers are tentative.

| scenario | commit | share | worst origin | p50, ms | p99, ms | core-seconds a GB | stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `five-continents` 8, 8 | `a2d779ac` | 0.938 · 0.938 · 0.939 | 0.905 · 0.902 · 0.908 | 295 · 302 · 291 | 353 · 357 · 346 | 18.9 · 20.6 · 18.4 | 0.0 · 0.3 · 0.0 |
| | `2269207c` | 0.927 · 0.925 · 0.924 | 0.910 · 0.910 · 0.905 | 428 · 428 · 430 | 500 · 508 · 501 | 20.6 · 19.5 · 18.8 | 0.2 · 0.0 · 0.0 |
| with `--tentative --certificates` | `2269207c` | 0.927 | 0.916 | 430 | 502; tentative 369; certificates 665 | 21.0 | 0.2 |
| `true-rates` 8, 8 | `a2d779ac` | 0.726 · 0.808 · 0.829 | 0.649 · 0.759 · 0.772 | 274 · 279 · 271 | 374 · 343 · 352 | 6.4 · 6.3 · 6.4 | 2.2 · 0.3 · 0.1 |
| | `2269207c` | 0.762 · 0.866 · 0.835 | 0.714 · 0.843 · 0.799 | 422 · 417 · 417 | 959 · 522 · 516 | 5.8 · 5.7 · 6.0 | 2.7 · 0.1 · 0.0 |

- **`five-continents` got worse, by the price of votes.** Control bytes rose from 0.55% of the optimum to 2.0%, and the share fell by about as much. The commit adds 150 ms. The CPU did not move, where it should have halved.
- **`true-rates` gained little.** The newer carried more in each pair, but the ranges overlap, so three runs do not prove a gain. A byte costs 8% less. Five to eight cores were idle, and the lab took seven or eight.
  We expected [the mended cut at the opening](the-cut-at-the-opening.md) to lift the share. These runs are its first timing, and do not show that: one run before it, on another machine, carried 0.892.

In `member` 3, 4, each commit ran its own lab. Every run took in 685 to 692 MB/s and sent 9.9 to 10.0 Gbit/s. The newer node also votes, and saves 12 MB/s of its own.

| commit | cores | delivery p50, ms | delivery p99, ms | relaying p99, ms |
| --- | --- | --- | --- | --- |
| `a2d779ac` | 2.97 · 2.63 · 2.58 | 15.6 · 14.8 · 14.4 | 23.8 · 22.7 · 22.5 | 5.0 · 4.6 · 4.5 |
| `2269207c`, `--tentative` | 2.34 · 2.23 · 2.13 | 7.7 · 7.4 · 7.3 | 18.2 · 14.3 · 15.8 | 12.6 · 8.6 · 10.3 |
| `2269207c`, committed | 2.28 | 35.2 | 43.3 | 11.8 |

That is 0.82 of the cores, against a target of 0.65. The tail of relaying has doubled, and we have not looked for the cause.
At its peak (4, 4), `2269207c` took in 2,485 MB/s and sent 20.2 Gbit/s on 8.4 cores. Its one committed reader had a p50 of 76 ms and a p99 of 456.

| `ordinary-day` 15, 80 | `resume_s` | bystanders' share | their p99, ms | refused | caught up, s | disks' peak, GB |
| --- | --- | --- | --- | --- | --- | --- |
| `a2d779ac`, `--drain 1` | never | 0.810 · 0.775 · 0.796 | 258 · 273 · 259 | 5,399 · 5,421 · 5,475 | | 31.5 · 31.9 · 32.1 |
| `2269207c`, `--drain 80` | 2.1 · 2.8 · 2.3 | 0.999 · 0.998 · 0.997 | 419 · 418 · 420 | 802 · 771 · 866 | 25.8 · 25.8 · 25.2 | 18.8 · 18.8 · 18.7 |

The newer's third run is of `a7a8ecf7`, on the third machine. We cut the older's drain to save time. The lab therefore counted 31,000 batches as missing and 100 as unanswered in each run, which proves no loss.

## Beside other systems, and the first working version

`4c8d2b2b`, on another machine. [The benchmarks](../docs/benchmarks.md#beside-direct-sending-and-nats) have these runs.

- **NATS 2.15.1** is Debian unstable's package, put beside the lab's program. It ran with `--patience 8 --drain 15`. Among sixty it put 2.1 to 2.4 bytes on the wire for each that arrived in time, and left three cores idle. The lab was late, so those three runs are not valid.
  With `--nats-link-use 0.35` the lab was valid, and NATS carried as much. Each run among sixty had 19 to 24 `seen_before_receipt`, and one had 3 `missing`. NATS promises neither.
- **The first working version does not run in the present lab.** We tried `a3b7472`, which is `84b8739` with tests and a lab. It fails to format its stores, and refuses the roster's key `feature_level`.
  In its own lab, which was not valid, `five-continents` 10, 10 gave a share of 0.904, a worst origin of 0.683 and a p99 of 427 ms. Its median node took 0.38 cores, against 0.22 to 0.25 now.
- **`long-absence`** peaked at 11,647 MB, and at 7,960 without its fault, when 1.2 cores were stolen. The bystanders had 0.998 and 377 ms.
- **`failover`,** seed 1: `resume_s` 8.0, and the bystanders had 0.998 and 399 ms.

## One run each

`a7a8ecf7`, on the third machine, with seed 1 unless another is named. Where there are faults, the share and the p99 are the bystanders'. The two runs of `failover` shared the machine, and so did the two lightest loads.

| scenario | share | worst origin | p99, ms | worst window, ms | idle; stolen cores | lab valid | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `failover` 15, 50, seed 2 | 0.997 | | 424 | 598 | 5.8; 0.1 | yes | `resume_s` 8.1; caught up in 19 s |
| seed 3 | 0.996 | | 426 | 576 | 5.8; 0.1 | yes | 8.1; 43 s, for a cause that we do not know |
| `full-rate` 5, 5 | 0.791 | 0.754 | 572 | 576 | 3.2; 0.0 | no | the lab took 10.6 cores |
| `five-continents --scale 5` 6, 5 | 0.601 | 0.546 | 727 | 739 | 6.7; 0.0 | yes | |
| `bad-evening` 8, 34 | 1.001 | 0.974 | 503 | 683 | 12.8; 0.0 | yes | the worst origin's p99 was 903 ms |
| `policers` 12, 10 | 0.826 | 0.725 | 1,317 | 1,524 | 10.8; 0.0 | yes | |
| `cold-start` 0, 20 | 0.792 | 0.784 | 520 | 792 | 11.1; 0.0 | yes | `ramp_s` 3.5 |
| `region-lost` 8, 54 | 0.967 | | 620 | 916 | 17.8; 0.0 | yes | caught up in 20.7 s |
| `thousand` 62, 12 | 0.966 | | 1,590 | 1,641 | 5.4; 0.0 | yes | the nodes took 21.8 cores |
| `big-batches` 10, 12 | 0.914 | 0.857 | 658 | 695 | 18.9; 0.0 | yes | |
| `five-continents` at 10%, 5, 7 | 1.036 | 0.810 | 368 | 384 | 12.4; 0.0 | yes | none refused |
| at 50%, 5, 7 | 0.994 | 0.784 | 395 | 401 | 12.5; 0.0 | yes | none refused |
| at 90%, 7, 7 | 0.997 | 0.900 | 531 | 543 | 14.7; 0.0 | yes | none refused |
| `narrow-downlink` 8, 7 | 0.905 | 0.871 | 472 | 484 | 19.0; 0.0 | yes | |
| `stalled-relay` 4, 33 | 0.924 | | 1,159 | 2,796 | 11.2; 10.2 | no | |
| `drift` 5, 80 | 0.682 | 0.666 | 2,147 | 2,886 | 7.8; 14.8 | no | |
| `rough-core` 5, 72 | 1.003 | 0.991 | 772 | 2,723 | 10.9; 8.5 | no | |
| `true-rates` 8, 8, on 24 cores | 0.690 | 0.647 | 560 | 568 | 5.2; 5.1 | yes | |

- **The lab and the simulator disagree on `policers`.** The simulator gives 0.889 and 674 ms. Real nodes, with eleven cores idle, were hardly better than the first release's 0.80 and 1,334 ms.
  Our warm-up was 12 s where the scenario has 20. We do not know whether that is the cause.
- **`cold-start` scores from the first moment,** so cutting it from 45 s to 20 more than doubles the weight of the ramp. It was a poor one to shorten.
- **The host withheld 5 to 15 cores from the last four runs.** They show only that nothing went wrong under that strain. They were not repeated.
- `member --tentative --coalesced 1` 3, 4 took in 691 MB/s and sent 9.97 Gbit/s on 3.16 cores, with a p99 of 28 ms.
- NATS 2.9.10 carried twice as much as 2.15.1 had, with under one core idle. We gave both the same settings, and did not tune the newer.

## Every target, as the manual had it up to 0.6.0

Unless a row names a release, the code is `a7a8ecf7`, or `2269207c`, which has the same data path. Those are of an earlier release, and were not measured again. Rows marked † are of `4c8d2b2b`, before its last changes. No run of these had a violation.
[The journal](final-figures.md) has every run with its commit, and those of the first release, with which some targets compare.

| case | W, M | target | measured | |
| --- | --- | --- | --- | --- |
| `five-continents`, [release 0.6.0](figures-of-0.6.0.md), seed 2 three times | 20, 30 | the promise, aiming for 0.93 | 0.927 to 0.929; 0.917 to 0.920; 473 to 518 ms | met; **the aim is missed** |
| its core-seconds a GB | | half of the first release's 19 | 20.0 to 21.6 | **missed** |
| the p99 of 0.3.0, over the first release's | | 150 ms more | 147 · 151 · 155 | **missed** in two runs |
| with `--tentative --certificates` | 8, 8 | tentative p99 20 ms over the first release's; certificates 900 ms | 369, which is 16 over; 665 | met |
| at 10%, 50% and 90% load: `--load-factor` 0.016, 0.08, 0.144 | 5 or 7, 7 | 600 ms, aiming for 450 | 368, 395 and 531 ms | met; **the aim is missed** at 90% |
| with `--scale 5` | 6, 5 | the promise | 0.601; 0.546; 727 ms | **missed** |
| `true-rates` | 8, 8 | 0.93; 0.90; 600 ms | 0.762 · 0.866 · 0.835; 0.714 · 0.843 · 0.799; 959 · 522 · 516 ms | **missed**; 2.7 cores were stolen from the first |
| the same on 24 cores | 8, 8 | the same | 0.690; 0.647; 560 ms | **missed**; 5 cores were stolen |
| `full-rate` | 5, 5 | the promise | 0.791; 0.754; 572 ms | **the shares are missed**; the lab was not valid |
| `small-payments` † | 6, 6 | none refused; 600 ms; half of the first release's 80 core-seconds a GB | 0; 313 · 305 · 310 ms; 64 · 66 · 66 | **the CPU is missed** |
| `member --tentative`: 690 MB/s in, 10 Gbit/s out | 3, 4 | 1.7 cores; adds 10 ms at p99 | 2.34 · 2.23 · 2.13; 18 · 14 · 16 ms, or 43 for a committed reader | **missed** |
| `member --library --link 25000 --in 2500 --out 20000`, [during 0.5.0](one-fast-reader.md#one-member), three times | 3, 4 | 2,500 MB/s in; 20 Gbit/s out; 6 cores; 50 ms | 2,504 · 2,513 · 2,466; 19.6 · 18.5 · 14.9; 9.4 · 9.6 · 9.1; 75 · 108 · 137 ms | **the output, the cores and the delay are missed** |
| `member --library` with 500,000 batches of 512 bytes a second, [likewise](wide-combs.md#one-member) | 3, 4 | 4 cores with IFMA | 6.0 · 6.3 · 6.4 without it | not measured with IFMA |
| `member --tentative --coalesced 1` | 3, 4 | 690 MB/s in; 10 Gbit/s out | 691; 9.97, on 3.2 cores | met |
| `ordinary-day --drain 80` | whole | saving again in 5 s; bystanders: 0.95 and 600 ms | 2.1 · 2.8 · 2.3 s; 0.999 · 0.998 · 0.997; 419 · 418 · 420 ms | met |
| `failover` | whole | the second node saves 15 s after the first's death | 9.0 † · 9.1 · 9.1 s | met |
| `long-absence` | whole | only the dead member's client is refused; it catches up | not measured since every member keeps its backlog | **the target of 3,000 MB for the disks' growth is withdrawn:** they need about 26,500, [by calculation](watermarks.md#keepers-go) |
| `thousand` | 62, 12 | none refused; 600 ms | 0; 1,590 ms | **the p99 is missed** |
| `region-lost`, release 0.5.0, simulated | | bystanders: 0.85 and 600 ms; caught up in 25 s | 0.998 and 637 ms; 44 s | **the p99 and the catching up are missed** |
| [`rolling-upgrade`](../docs/lab.md#an-upgrade) from 0.5.0 to 0.6.0 | whole | bystanders: 0.95 and 600 ms | 0.997; 502 ms | met |
| `five-continents --ordered`, release 0.6.0, saturated and at half load | 8, 15 | p99 of 1,800 and 1,200 ms | 1,392 and 1,074 ms | met |
| `region-lost --ordered`, release 0.6.0 | 8, 40 | the order pauses for 3 s | bystanders waited up to 27.7 s | **missed** |
| `bad-evening` | 8, 34 | none refused; 550 ms; worst window and origin 750 | 0; 503; 683 and 903 | **the worst origin is missed** |
| `policers` | 12, 10 | 0.87; 650 ms | 0.826; 1,317 ms | **missed** |
| `cold-start` | 0, 20 | the promise, over 45 s; `ramp_s` 8 | 0.792; 0.784; 520 ms; 3.5 s | **the shares are missed** over 20 s |
| `big-batches` | 10, 12 | the promise | 0.914; 0.857; 658 ms | **the p99 is missed** |
| `narrow-downlink` | 8, 7 | the promise | 0.905; 0.871; 472 ms | met |
| `stalled-relay` | 4, 33 | bystanders: 600 ms | 1,159 ms | **missed**; 10 cores were stolen, and the lab was not valid |
| `drift` | 5, 80 | recovers in 4 s | it did not recover | **missed**; 15 were stolen, and the lab was not valid |
| `rough-core` | 5, 72 | 0.97; worst window 720 ms | 1.003; 2,723 ms | **missed**; 9 were stolen, and the lab was not valid |
| `five-continents` at 90% load, simulated | whole | tentative p99 330 ms | 409 ms | **missed** |
| `bad-evening`, simulated | whole | none refused; 550 ms; worst window and origin 750 | 0; 395; 738 and 698 | met |
| `big-batches`, simulated | whole | the promise | 0.915; 0.905; 646 ms | **the p99 is missed** |
| `policers`, simulated | whole | 0.87; 650 ms | 0.889; 674 ms | **the p99 is missed** |
| [33 random networks](time-to-commit.md), simulated | whole | nine in ten keep the promise | 15 of 17 light ones; 7 of 16 saturated | **missed** |

The simulated rows are of `91c250fe`. [The simulator](../sim/README.md#the-flow-simulator) has no CPU limit.

## Beside NATS, as the manual had it

These ran in turn on one machine at `4c8d2b2b`, with `--system direct` and `--system nats`. Direct sending is Tallyrun without relays. [NATS](../lab/README.md#nats-as-a-peer) is its server 2.15.1, which here stores, encrypts and checks nothing.

| scenario | system | share | worst origin | p99, ms | core-seconds a GB |
| --- | --- | --- | --- | --- | --- |
| `five-continents`, 10, 10 | Tallyrun | 0.919 · 0.922 · 0.919 | 0.90 · 0.91 · 0.91 | 512 · 509 · 518 | 18 · 18 · 20 |
| | direct | 0.920 · 0.921 · 0.919 | 0.15 · 0.15 · 0.15 | 803 · 804 · 793 | 18 · 17 · 18 |
| | NATS; the lab was not valid | 0.322 · 0.332 · 0.293 | 0.03 · 0.03 · 0.05 | 16,528 · 14,998 · 16,502 | 72 · 67 · 76 |
| | NATS, at half that pace | 0.344 | 0.05 | 3,914 | 63 |
| | NATS 2.9.10, on another machine; not valid | 0.660 | 0.04 | 9,095 | 40 |
| `small-payments`, 6, 6 | Tallyrun | 1.004 · 1.000 · 0.998 | 1.00 · 0.99 · 0.99 | as above | as above |
| | direct | 0.426 · 0.379 · 0.390 | 0.13 · 0.10 · 0.14 | 277 · 278 · 280 | 81 · 91 · 84 |
| | NATS | 0.852 · 0.848 · 0.829 | 0.45 · 0.46 · 0.45 | 411 · 579 · 634 | 88 · 86 · 92 |

The aim is to be twice as good as NATS in fairness, latency and CPU. It is met in `five-continents`, though NATS and the lab nearly fill the machine there, and against 2.9.10 the CPU meets it only just. In `small-payments` it is met for fairness, and **missed for latency and CPU**. There NATS has the better median, 142 ms against 272; 1.9 cores were stolen from its second run.

## What was not measured by then

- Three seeds at full length, for any row but `ordinary-day` and `failover`.
- `away-at-peak` and `crashes`. On a steady host: `stalled-relay`, `drift`, `rough-core`, and `true-rates` on 24 cores.
- `thousand` on 16 cores. The scenarios that this page does not name.
- One member with 1,250 MB/s of single datagrams, with its replicas on a disk, or catching up on 10 GB.
- Sixty real nodes at real rates, and any real wide-area network.

[Earlier builds](earlier-benchmarks.md) have figures for many of these.
