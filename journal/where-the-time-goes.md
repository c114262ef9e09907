# Where the time goes

## The question

[Sixty members](where-sixty-wait.md) have their own table. These runs had sixteen voters, and a lab that dropped packets at late machines. [A later entry](shared-machines.md) mends that, and replaces two of the rules below.

Where does a batch spend its time among two hundred saturated members, and among a thousand at a working load? What breaks first with more load, or when a region is lost at the peak?

One machine cannot say: the nodes of `thousand-busy` alone take about 80 cores, and two hundred saturated members exchange 8 Gbit/s. The simulator has no real disks or threads.
Fifty machines of six cores are the fewest on which [earlier runs](separate-machines.md) had cores to spare and lost no packet between them.

## The table

All figures are from **real nodes** of 0.6.0 with committed readers, one run each and 40 s scored, unless they are marked *simulated*. No run had a violation.

| | `two-hundred-full`, seed 1 | `thousand-busy`, seed 2 |
| --- | --- | --- |
| **Carried**, beside the limit, MB/s | 4.26 of 4.87: **0.874**; the worst origin 0.67 | 0.54 of 0.76: **0.71**; 28% of the batches refused |
| **Saved until read by the last member**, p50; p99, ms | **464; 718** | **582; 8,928** |
| The limit | 205; 290 | 210; 275 |
| Times the limit | 2.3; 2.5 | 2.8; 32 |
| *Simulated, [earlier](slow-relays.md)* | *0.911; a p99 of 534* | *none refused; a p99 of 483* |
| **When half · 90% · the last of the members had finished**, ms after the save | typical batch; slowest 1% | typical batch; slowest 1% |
| offered until admitted (before the save) | 270; 225 | 263; 233 |
| saved at the origin (before 0) | 3.5; 3.4 | 2.6; 1.8 |
| at its relays (of those) | 34 · 79 · 94; 35 · 98 · 114 | 114 · 200 · 200; 38 · 94 · 94 |
| received | 370 · 394 · 412; 408 · 436 · **716** | 361 · 390 · 406; 244 · 307 · **6,730** |
| stored | 386 · 417 · 448; 424 · 456 · 748 | 381 · 419 · 527; 265 · 321 · 6,805 |
| committed | 391 · 423 · 460; 432 · 462 · 780 | 450 · 492 · 576; 334 · 391 · **10,430** |
| read | 393 · 425 · 466; 433 · 463 · 783 | 452 · 493 · 583; 336 · 392 · 10,431 |
| the long tail, from 90% to the last | 41; 320 | 90; 10,039 |
| **The typical batch's way to the member at 90%**, ms | 422 | 478 |
| computing: checks, and handing over to the reader | 2 (1%) | 4 (1%) |
| on disk: write, sync, and the record of the commit | 10 (2%) | 11 (2%) |
| sending: the first hop, and the relay's round | 42 (10%) | 16 (3%) |
| under way: the chunk; the deciding vote | 127; 8 (32%) | 122; 90 (44%) |
| waiting in a relay's queue | **196 (47%)** | 38 (8%) |
| waiting for the origin's pacer, or for a second relay | 13 (3%) | **131 (27%)** |
| waiting for timers: the receipt; gathering; votes | 4; 15; 5 (6%) | 1; 15; 49 (14%) |
| **What a member was busy with**, part of the time | large; small members | large; small members |
| computing: its engine's thread; all threads, in cores | 0.23, 0.32; 0.13, 0.20 | 0.19, 0.23; 0.04, 0.07 |
| ready, but without a core | 0.03; 0.02 | 0.09; 0.03 |
| sending on its uplink | **0.97; 0.94** | 0.51; 0.01 |
| syncing replicas; recording commits | 0.07, 0.07; 0.08, 0.05 | 0.10, 0.06; 0.07, 0.05 |
| **Why the last were last** | A slower machine. Three of the fifty had the last reader of 69% of the batches, and lost the most to other tenants: up to 2.4 of 6 cores. | The same: three of 45 machines, for 67%. |
| in the slowest 1% | A fault: one machine stood still, and its members' downlinks then dropped 480 datagrams. Fetching those took 560 ms. | A fault, and then waiting: one machine lost 5 of its 6 cores for a moment, and 25,000 datagrams. Its members had the bytes after 6.7 s, and the votes 3.7 s later. |

Seed 1 of `thousand-busy` was worse: 0.50 of the load, a p50 of 1,336 ms and a p99 of 14,162. One of its fifty machines lost 3.7 cores throughout.

**The limit.** The rate is the most that the links allow, with nothing for headers: each byte is uploaded once for each other member. The time is that of distance alone, with no uplink beyond its rate: one or two hops, and then a quorum's votes (`lab/scoring/distance_floor.h`).

**The method.** Each node noted when it saved, dispatched, queued, sent, received, checked, synced and committed each piece. We followed each block back from a reader, through the deciding voter if it waited for votes, along the chunk that came last. The typical batches are those from p45 to p55; phases are their medians, and ways their means.
A phase ends when the engine's thread has heard of it, so computing and disk include waits for a core. Clocks agreed within 13 ms. The probes were not kept; [later ones](shared-machines.md) were.
The machines have AMD EPYC cores and one virtual disk, and [the lab's emulator](separate-machines.md#how-to-make-the-links) makes the links. It shares their cores, so a machine that stands still also stops its members' links, and then floods them. `thousand-busy` had 60 s of warm-up.

## What it says

1. **Among many members, somebody's host is always in trouble, and everybody follows it.** Origins slow down to the least intake that any member reports. Among two hundred, one stall cut all saving by half for two seconds. Among a thousand it is the lasting state. The simulator has no such hosts.
2. **A member of a thousand that has lost datagrams waits for seconds,** for the bytes and again for the votes. Several of those timers follow the heartbeat, which is five seconds there.
3. **Two hundred saturated members wait in the relays' queues,** which keep the uplinks full. A small relay takes 119 ms to send one datagram to everybody.
4. Computing and disks take 3% of a batch's time.

## Not following every dip

A host that stands still looks like a queue on its downlink. So its members read their links off as what they happened to carry, a quarter of the truth, and report a third of that. Nothing then tries the link, and the estimate stays low for minutes.

**The rule**, since removed. Above 96 members, a receiver counts as taking in at least 0.8 of its usual intake. That holds for a sixteenth of the members, and half of the voters that a quorum can spare.
The usual intake follows a fall within 15 s if the member has become a laggard or names its host, and otherwise within five minutes. A link that was always narrow is followed at once, as before.

These runs were on another fifty machines, which were far noisier. In each, three had lost 2.6 to 4 cores, and the median 0.6 to 0.9. One run each.

| | share; refused | last reader: p50; p99, ms | the reader at 90% |
| --- | --- | --- | --- |
| `thousand-busy`, before | 0.588; 2,266 | 1,068; 8,557 | 490; 1,162 |
| with the rule, and one memory of 30 s | **0.981; 20** | 1,616; 8,382 | 475; 1,134 |
| `two-hundred-full`, before | 0.727 | 697; 1,863 | 506; 1,176 |
| with the rule | **0.843** | 710; 2,288 | 505; 969 |

With one memory, the planned intake had sunk to the load after 100 s, though hardly anybody fell behind. Hence the two.

**The price** is paid by a member whose link really falls. *Simulated* among 102, with two downlinks at half of the load for 10 s and one memory: all saved 0.91 of the load, but those two were up to 20 s late. Before, nobody was 5 s late, and 808 batches were refused in place of 219.

**A blind spot that this showed.** A member ignores the losses of up to a third of the *members*, in case they lie. But most of a large network hear only the hubs, who are fewer. So they saw no loss on their own downlinks, and took a full buffer for the paths' delay. It is now a third of the neighbours.

## A region lost at the peak

Asia's nodes were paused for 15 s. No run had a violation.

**Two hundred** saved 3.3 MB/s meanwhile. But once the 48 were back, the origins fell to 1.5 MB/s while Europe's uplinks were two thirds idle. Each laggard reckoned on the nearest holders as if it were alone, so all asked Oceania, and spent their requests on refusals.
Now the laggards share each holder (`Holders::rate_of`).

| one run each | saved 7 to 35 s after the return, MB/s | Europe's small uplinks | Oceania's | caught up in |
| --- | --- | --- | --- | --- |
| before | 1.5 to 2.7 | 0.31 to 0.51 | 0.79 to 0.94 | 46 s |
| shared | 3.0 to 3.8 | 0.87 to 0.97 | 0.89 to 0.98 | 42 s |

*Simulated* among 48 at 85% load, twelve caught up in 12.9 s in place of 16.4, and the bystanders' share went from 0.89 to 0.87.
In the first run commits also took 1.6 to 3.5 s while Asia was away, when eleven of twelve voters were needed and all spare ones could be left behind. That is why it is now half of them. In the second they took 0.4 to 0.5 s, with fewer hosts in trouble.

**A thousand** went on saving, with 5% refused. Nine tenths of the members were level 20 s after the return, and the last after 45 s.

## Twice the load

`thousand-busy` at 1.5 MB/s, which is a fifth beyond its large uplinks, is the hard case that is left. Nine tenths of the members read within 556 ms at p50 and 1,802 at p99.
But the members of two machines, which had lost 3.7 and 4.3 cores, fell up to 42 s behind. Then the origins slowed for them, to 0.12 MB/s, and took 35 s to regain 0.75. We did not run 0.6.0 at this load.

## A starved host is no narrow link

On a third set of machines, one lost 4.1 cores, and a third of its packets were over 10 ms late. With the rules above its members became laggards, and a laggard fetches no faster than its own estimate, which was false.
So above 96 members, a node now takes its lateness beyond 20 ms off its downlink's queue. One run of `thousand-busy` each, with seed 1. No two had the same trouble.

| lateness is taken off | cores that the worst machine lost | its downlinks' estimates, of the truth | refused | last reader: p50; p99, s |
| --- | --- | --- | --- | --- |
| neither link | 4.1 | 0.38 | 8% | 42; 63 |
| both | 4.0 | 0.90 | 5% | 5.6; 22 |
| **the downlink** | 4.1 | 0.88 | 3% | 7.3; 20 |

With both, the estimates of uplinks rose to twice the truth, and `two-hundred-full` had a p99 of 27 s beside two such machines. With neither it had 0.866 and 4.7 s.

## The table again

With all four changes, on that third set. **Its machines were far noisier than the first table's:** the median lost 0.9 cores in place of 0.3, and the worst 4.1. So compare the two tables' causes, and the pairs above for gains.

| | `two-hundred-full`, seed 1 | `thousand-busy`, seed 1 |
| --- | --- | --- |
| **Saved**, of the limit | about 0.87, by the count of batches | 0.97: 3% refused |
| **Saved until read by the last member**, p50; p99, ms | 777; 9,304 | 7,258; 20,286 |
| by 90% of the members | 502; 999 | 520; 1,251 |
| The limit | 205; 290 | 210; 275 |
| **Half · 90% · the last**, ms after the save | typical batch; slowest 1% | typical batch; slowest 1% |
| offered until admitted; saved (before 0) | 312, 4; 1,833, 7 | 81, 5; 374, 39 |
| at its relays | 37 · 89 · 104; 33 · 88 · 108 | 60 · 117 · 118; 171 · 285 · 285 |
| received | 438 · 464 · 514; 418 · 451 · 8,805 | 362 · 408 · 5,538; 557 · 595 · 20,448 |
| stored | 456 · 496 · 703; 438 · 481 · 8,829 | 412 · 474 · 6,720; 597 · 669 · 20,692 |
| committed | 463 · 511 · 758; 448 · 502 · 9,690 | 452 · 511 · 7,223; 632 · 690 · 21,863 |
| read | 465 · 516 · 778; 450 · 508 · 9,692 | 454 · 514 · 7,258; 634 · 697 · 21,871 |
| **The typical batch's way to the member at 90%**, ms | 522 | 571 |
| computing; on disk; sending; under way | 7; 29; 54; 128 | 8; 29; 47; 170 |
| waiting in a relay's queue; for the pacer or a second relay | 238; 11 | 103; 65 |
| waiting for timers; for repairs and earlier blocks | 49; 5 | 103; 47 |
| **Why the last were last** | Three starved machines, for 82% of the batches | Two, for 98% |

The lab's own shares were 0.98 and 1.44. They count what reaches the last member, and so include a backlog of the warm-up.

## What stands in the way

- **Machines that cannot keep up.** One that has lost two thirds of its cores cannot serve twenty members. Either they fall behind or everybody slows. 0.6.0 chose the second, at half the load and a p99 of 9 to 14 s. Now it is first the one and then the other, in a swing of about a minute, and the last member is later than before.
- **A starved relay underrates its uplink.** Four of 250 Mbit/s were seen at 6 to 42. Each is 3% of what two hundred members carry.
- **The relays' queues** are half of a typical batch's time among two hundred. They are the price of full uplinks while one datagram takes a small relay 119 ms: [every setting](slow-relays.md#two-hundred-members) traded one for the other.
- **Lost votes** are asked for only after 2.5 to 5 s among a thousand. That was one to four seconds of each worst case, so we left it.
- **No run had only quiet machines,** so we do not know whether real nodes reach the simulator's 0.911 and 534 ms.
