# Switching each mechanism off

## The problem

The multicast had gathered 45 adaptive mechanisms, each added to cure one run. Later cures may have made earlier ones useless, and nobody could say which.
[The table](../docs/control.md#what-each-mechanism-is-worth) is the result. This is how it was made, and what it does not show.

## The method

An uncommitted build gave each mechanism an off switch. It was the multicast of `c2a3ccd`, with the simulator and scoring of `c38f70e`. So the figures
are from before the refactoring whose names the table uses. Most switches skip one function. Without `Gate::admission` only memory held an origin back;
without `Grants::unclaimed_part` an origin took its whole allowance unannounced; without `Grants::quickest` chunks followed the grants alone; without
`chunk_patience` the wait was one round trip; without `BufferDepth` any buffer counted as deep; and without the election every member was a hub.

1. **A sieve.** Each switch ran the tests of `measure`, `plan`, `multicast`, `engine` and both simulators, 200 seeds of the fault simulator, and 23 scenarios: all but
   `thousand`. Large ones were shortened, mostly to 10 s of warm-up and 10 to 30 s scored, or to just past their events, and `full-rate` and `true-rates` ran at a twentieth.
   They had one seed, against six with everything on; the four small ones had five. Eight switches, whose effect was certain or needs real processes, ran fewer scenarios.
   A seed repeats exactly, so equal output proves that a mechanism never acted.
2. **Confirmation.** One scenario that had got clearly worse was run on four more seeds. That mattered: on one seed `restrain_hampered` doubled the share of `misinformed`,
   and `live_expected` took 48 ms off `narrow-downlink`. On five, both were noise.
3. **A network made for it**, where the sieve found nothing: variants of `eight` on 20 seeds, and 4,000 more seeds of the fault simulator.
4. **Real processes** for a late host: `eight --scale 8` for 15 s in the lab, on machines of 8 cores beside 24 busy loops. Six machines had buffers of 50 ms and six of 10 ms,
   and each ran all variants in a random order.

That was about 4,900 runs. [mechanism-runs.csv](mechanism-runs.csv) has those behind the table's medians. Its variants are:

| name | what it is |
| --- | --- |
| `eight-bell` | 20 ms of jitter; every site offers 5 kB/s, and 1 MB/s from 5 s on |
| `eight-fall`, `eight-policed` | site 0's uplink falls to 13 Mbit/s at 3 s, for 8 s; the same from 2 s to the end, with buffers of 1 ms |
| `eight-one-path`, `eight-two-paths` | every site offers 0.22 MB/s; from 1 s on, site 4's path to site 0 carries 1 Mbit/s, or its paths to sites 0 and 1 carry 0.5 |
| `eight-two-narrow` | sites 0 and 1 have downlinks of 7 Mbit/s, and offer 1 MB/s |
| `full-rate-faults` | at a tenth, with 0.1% loss; site 0 pauses for 1 s at 2 s, and site 1 is dead for 2 s at 9 s |
| `stalled-relay-fall` | in place of the pauses, the uplinks of sites 0, 1 and 18 fall to 40 Mbit/s |
| `rough-core-no-mtu` | without the sites' smaller MTUs, behind which that code delivered nothing |

Three rows are not in that file. Beside TCP, the share was 0.804 · 0.811 with `CrossTraffic` and 0.722 · 0.731 without. For `judge_host` the simulator was patched
so that one site stored slowly: p99 399 to 466 ms with it, 18.6 to 18.9 s without. With `Respread` the slowest batch took 10.9 to 12.1 s, and without it 12.0 to 24.1 s.

## What went

- **`Aim`** made no clear difference anywhere, [as was found separately](control-owners.md).
- **Shedding far-ahead bytes once a heartbeat** never acted: the output of all 35 simulated networks was the same without it, and no test or seed failed.
  It had once cut [a catch-up in the lab](streams-of-bytes.md#a-wrong-guess) from 235 to 13 s. A chunk that finds no room now pushes such bytes out itself
  (`Reassembler::push_out_for`), so it was removed. We did not repeat that run in the lab.

We had also expected to remove `is_hiccup`, `Relay::penalty`, `Respread` and `judge_host`. The shipped scenarios do not need them, but each matters on a network made for it.

## A second sieve

At `cf6784f`, eleven switches ran on eighty small networks of `tallyrun-sim random`. Only `FanOut::announce` and `Jitter::limit_to` moved the paired p99 by over 1%: 4% each. But the means hide what the others are for.
Without `Holders::second_to`, network 71 went from 1.7 to 2.6 round trips. Without `is_past_limit`, `one-narrow-of-eight` went from 1.3 to 1.9. With `headroom` and five more off, `big-batches` went from 1.8 to 2.2.
`is_hiccup` and `StallWatch` answer stalls of real hosts, which the simulator lacks.

We took out `live_expected`, which had made no difference on the eighty, and had done better without on six seeds of `one-narrow-of-eight` and four of `full-rate` with faults.
Then `Promises.HoldAgainSoonAfterOneOfThreeFullMembersHasStalled` failed, with a p99 of 741 ms, so it stays. This sieve removed nothing.

## What is weak

- **The late host.** Among eight members only `BufferDepth` showed a gain, and it only limits the harm of `allow_for_lateness`. With 10 ms buffers the p99 was
  703 ms with everything on, 612 without `Lateness` and 530 without `allow_for_lateness`. With 50 ms buffers, two of six runs without `allow_for_lateness` had a slower tail
  (377 and 2,095 ms, against at most 346). These three and `SendDelays` stay on the strength of earlier runs with sixty and a thousand nodes, which we did not repeat.
- **`CoreCongestion`** helps on one narrow path, but nearly triples the p99 of `rough-core-no-mtu`. And `eight-two-paths` delivers only half of its load with or without it.
- **`Controller::notice_stall`** rests on two storms of one test. In `stalled-relay` the bystanders' p99 went only from 343 to 353 ms.
- **`live_expected`** has only its earlier figure. In `two-hundred` the p99 was 653 to 1,265 ms without it and 620 to 796 with it, and in `full-rate-faults` it made no clear difference.
- **Some cures cost elsewhere.** `jittery` has a share of 0.99 without `back_off`, and 0.44 with it. `one-narrow-of-eight` has a p99 of 322 ms without `direct_fraction`, and 861 with it.
  On one seed each, `big-batches` has a share of 0.955 without `Grants::correction` against 0.895, and `bursty-loss` a p99 of 709 ms without `chunk_patience` against 890.

Only one switch was off at a time, so two mechanisms that cover for each other would both look small.
