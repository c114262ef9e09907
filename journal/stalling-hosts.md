# Hosts that stall

## The problem

Twelve real nodes in `true-rates` carried 0.84 of the optimum, where the simulator carries 0.94 to 0.96. Nobody had measured what a host costs that stops all threads now and then, as a hypervisor or a quota does.
So the lab and the flow simulator got `--stalls 20`, which stops each node for 20 ms in every 100, at random. Real nodes then carried **0.33**, with 23 cores idle.

Real runs are on fresh virtual Zen 3 machines with 32 cores, with 5 s of warm-up and 6 s scored, and each figure is one run. Those machines' hosts withheld up to 3.9 cores, so small differences mean nothing.

## Where the cores go

`true-rates` at 0.85, which is 3 GB/s on the wire, from `schedstat` and `perf`. Each thread's wait is for a core.

| threads | run, in cores | wait | mostly |
| --- | --- | --- | --- |
| datagrams | 4.8 | 4.3 | AES 27%, the kernel's copies 17%, our copies 12% |
| verifying | 3.6 | 6.8 | SHA-256 40%, joining pieces 18%, signatures 7% |
| engines | 2.6 | 2.7 | waking other threads; otherwise flat |
| the API | 2.2 | 2.8 | the kernel's copies 43% |
| stores and syncs | 1.9 | 3.0 | the kernel's copy |
| the lab: emulator | 3.7 | 0.1 | two copies 44%, and 18,000 wake-ups a second |
| the lab: clients and disks | 3.4 | 0.3 | a copy, and checking |

So the lab takes three tenths, and at real-time priority. **The nodes wait for longer than they run, with seven cores idle.** Each of 50,000 wake-ups a second is a chance to land behind a busy thread.

A node of `five-continents` spends three quarters of its CPU on the engine's thread, at 0.6 ms a turn, and the profile is flat. On a Zen 5: the kernel 28%, the multicast 13%, the cipher 10%, the rest of the transport 6%,
votes and custody 5% each, the allocator 5%, signatures 4%, protobuf 3%. No function has 5%. A relay's round gives each of 59 peers a train, so the cost follows rounds and turns, and not bytes.
Only longer rounds would halve it, and they cost delay. We left it.

## Four causes

**These changes are commit e6bfc939, which we [took back](figures-of-0.5.0.md):** among sixty real nodes that do not stall, it cost 1.5 points of share. Only `--stalls` and the last section's changes are in the product, with [a later cure](a-late-thread.md).

| cause | change |
| --- | --- |
| The pacer made up for 13 ms at most. Time in which a link has stood idle is lost, so only a queue in its buffer can bridge a stall. | The slack follows the time that the link loses, up to 27 ms with the turn. A host that loses under 1.5% has none, however late it is. |
| The estimate took all of the slack off every probe's queue, even if nothing had been sent ahead. So the buffer could fill twice. | It takes off only what the pacer had spent of its credit when the probe left. |
| The host's limit went by the longest wait in each 100 ms, and took stalls for a shortage of its own making. | Where that wait often stands alone, it counts only as far as a second one bears it out. |
| A limit that cured nothing was lifted only at a quarter of the traffic. And just short of the tolerated lateness it climbed by 2% a second. | A mild, unchanged lateness is found out at 0.65. The limit on relaying climbs faster after 1.5 s without lateness. |

The changes one after the other, in the simulator with one seed: share; p99 in ms. Warm-up is 8 s. The second row's mean wait is a stand-in for the rule that we kept.

| | `five-continents`, stalls | `full-rate` at 1/100, stalls | `five-continents --crowded 6` | `true-rates` at 1/50, `--crowded 8` |
| --- | --- | --- | --- | --- |
| before | 0.53; 686 | 0.77; 776 | 0.57; 801 | 0.75; 719 |
| slack that follows the loss | 0.53; 681 | 0.68; 631 | | |
| stalls are no shortage | 0.89; 644 | 0.88; 452 | | |
| the estimate stays near a full link | 0.90; 652 | 0.94; 537 | 0.50; 802 | 0.61; 537 |
| a mild lateness is found out sooner | | | 0.88; 705 | 0.61; 537 |
| a bolder climb (after 0.5 s), and slack at the gate, which we took back | | 0.91; 622 | | 0.86; 576 |

All of it together (29771625), against `e1dd8a5f`, simulated:

| | before | after |
| --- | --- | --- |
| `five-continents --stalls 20` | 0.53; 620 | 0.90; 618 |
| `true-rates` at 1/50, with stalls | 0.81; 477 | 0.93; 492 |
| `full-rate` at 1/100, with stalls | 0.78; 569 | 0.90; **770** |
| `five-continents --crowded 6` | 0.61; 798 | 0.88; 696 |
| `eight` on half a core, 14 seeds | 0.60; 453 to 742 | 0.61; 453 to 629 |

The drawn networks 7301 to 7310 were not tuned for; their base is `665c0357`. With punctual hosts, a nearly final build was within 0.005 of it. With `--crowded 5`, five of the seven full ones gained 0.01 to 0.15, and **two lost 0.03 and 0.04**.

## On real nodes

`true-rates` in turn on one fresh machine: share; worst origin; p99 in ms. The lab was valid, and nothing was dropped or violated. The later build also takes turns of up to 1 MiB, not 256 KiB, which was not timed by itself.

| | `e1dd8a5f` | with these changes | target |
| --- | --- | --- | --- |
| `--stalls 20`, one run | 0.341; 0.320; 517 | 0.752; 0.703; 506 | 0.90; 0.85; 600: **missed** |
| undisturbed, two runs | 0.928 · 0.857; 0.899 · 0.828; 459 · 518 | 0.936 · 0.881; 0.909 · 0.846; 481 · 497 | 0.93; 0.90; 450: **missed** |

Undisturbed, the difference is within the noise. With stalls twelve cores were still idle. We suspect the host's limit, since real waits beside a stall hide that it stands alone, but have not traced it.
A tick of 2 ms in the shards gave 0.889. One earlier trial (0d5f9de4) with that tick, turns of 2 MiB and an emulator's beat of 1 ms gave 0.933, with half the waits for a core. It was not repeated.

## What failed, and wrong guesses

- **An engine that never waits for a shard** (ea504ccb). The pacer was charged for what the shards still held, so that no burst passed one credit. Shares were 0.80 · 0.86 against 0.89, with a p99 of 964 · 660 against 623 ms, and thousands of drops.
  Probes then wait in the shards, which the estimate takes for jitter or a collapse, and threads were started and stopped about every second. The wait of 5 ms is cheap backpressure, so it stays.
  We did not build pacing in the shards: a stall stops them too. Nor do votes overtake, since the queue that matters is in the link's buffer.
- **More slack alone let the estimate run away.** Behind the excused queue it climbed to 1.5 times the link, and its bursts overflowed the buffer. So on a link where slack stands, it passes its reading only with 95% of use.
  Our first rule went by the mean of that queue, and still let it through between bursts: `eight` on half a core had a p99 of 531 to 1,344 ms over 14 seeds. With the longest of the last seconds it has 431 to 516, against 449 to 756 before this work.
- **The mean wait as the signal.** It ignores stalls, but also a full machine, where most waits are short: 0.84, with a p99 of 1,020 ms.
- **The second longest wait, always.** Among six turns it is often short by chance. `eight` on half a core then had a median p99 of 580 ms over 14 seeds, against 500.
- **Slack at the gate too.** Hosts that wait 40 ms for a core then carried over 0.9 of a light load, and not 0.77. But late origins then use all of their allowance, and a returning member was 14 s behind where a test wants 5.
- **A bold climb for every limit** let a slow disk fall 2.5 s behind.
- **That sleeping virtual cores are passed over.** Idle-priority loops on every core left the waits as they were.
- **Real-time priority for the engine and the shards:** 0.68 and 1,893 ms, since all other threads starve. One session for all nodes, or fewer and un-niced verifiers, gained nothing.

## Limits that only real rates meet

| suspicion | seen | now |
| --- | --- | --- |
| The replay window of 8,192 is 10 ms at 10 Gbit/s. | True, by a test of the session: what is overtaken by more is dropped as a replay. | 131,072. Its memory grows with the counter. |
| A spare port has 4 MiB. | Behind a queue of 1 Gbit/s (`tc tbf`), a socket of that size refused 163 of 300 trains in one burst, and one of 256 MiB none. | 256 MiB, as far as `wmem_max` allows. |
| A full receiving socket drops unseen. | True: it passed for the network's loss. | `messages_unread` |
| So does a full queueing discipline. | True: it dropped 276 of 300 trains, and every send succeeded. | Only the kernel's `Udp: SndbufErrors` shows it. `IP_RECVERR` would tell us, but also lets forged ICMP fail our sends. The estimate rightly takes it for the link's loss. |
