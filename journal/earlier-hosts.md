# Earlier builds on separate machines

These runs are from before votes, on links that were shaped by hand. [Later ones](separate-machines.md) use the lab's emulator.

Sixty nodes on sixty virtual machines reach 0.94 of the optimum, as in [the lab](../docs/lab.md), with a p99 of 357 to 361 ms.
A thousand nodes on the same machines had a p99 of 402 ms, and their slowest batch took 5.9 s. In a later version, [while fifty of them lost power](#when-a-machine-loses-power), the others had 299 ms and 1.0 s.
Those figures are from `4329b08`, on a second set of machines. Every run is listed here, the older and the bad ones too.

## Machines and method

Sixty virtual machines with 4 cores (AMD EPYC) and 16 GiB, and four more for the clock and for remote clients. Both stores
are on each machine's disk. The rates are the scenarios' own, **1/50 of real ones**, and the MTU is 1500.

- **Delay** is added by tunnels between the machines. Idle round trips were within 2.5 ms of the scenario's. The tunnels
  use the machines' cores. Their speed varies between runs, and processors may differ by a factor of two.
- **Links** are token buckets (`tc tbf`) on each node's port, each way, with 50 ms of buffer and 2 ms of burst.
- **What the machines carry.** All sixty of the first set sent and received UDP at once with iperf3. At 200 Mbit/s, the largest link here, none
  lost anything. At 400 Mbit/s eleven did, up to 17%.
- **Other tenants** took up to 1.9 of the 4 cores of a few machines in the second set.

The commands are those of [Several machines](../docs/lab.md#several-machines): `layout`, `clock`, a `tallyrun node` and a `drive` on
each machine, and `check` over all parts. Syncs are not watched. Latencies are right to within the clock error.

## Healthy

`scenarios/five-continents.toml`. Runs 1 to 4 and those on one machine are from `1a93ba0`: a node used at most 0.46 cores and 59 MB,
and no link dropped a packet. At `4329b08` it was 0.47 cores and 68 MB, and only with seed 3 did uplinks drop packets, at most four each.

| run | goodput, MB/s | share | p50, ms | p99 | p99 of the median second | clock error | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4329b08`, seed 1 | 13.02 | 0.942 | 267 | 357 | 357 | 8.0 | 0 |
| `4329b08`, seed 2 | 13.01 | 0.942 | 269 | 357 | 355 | 7.8 | 0 |
| `4329b08`, seed 3 | 13.00 | 0.941 | 269 | 361 | 360 | 7.9 | 0 |
| 1 | 13.03 | 0.943 | 266 | 496 | 389 | 7.0 | 0 |
| 2 | 13.01 | 0.942 | 265 | 482 | 394 | 6.7 | 0 |
| 3, spoilt | 0 | 0 | | | | | 228,941 |
| 4 | 13.03 | 0.943 | 265 | 405 | 367 | 6.8 | 0 |
| one machine, 1 | 12.97 | 0.939 | 271 | 382 | 378 | | 0 |
| one machine, 2 | 11.89 | 0.861 | 341 | 657 | 613 | | 0 |
| one machine, 3 | 12.52 | 0.906 | 292 | 452 | 410 | | 0 |

The one machine was busy with other work, and had less than one idle core in each run. We compare with the first,
which agrees with the lab's usual figures.

**Run 3** began with the keys of run 2 while some of that run's nodes had a second left to live. One key must never run
twice. The new nodes learned the old streams' ends, and then every holder of those streams was erased. Run 4 had new keys.
Lay out a new network for each run.

**The tail of runs 1, 2 and 4 is longer than the lab's** in three to five seconds of each thirty. Single paths between these machines stall
for up to half a second: of 53,400 pings, which bypass the nodes and the buckets, 29 were late by 30 to 494 ms. In run 4 we
also watched for pauses of whole machines, and found none. A batch waits for the slowest of 59 receivers, so we take these
stalls for the cause. The lab's network has nothing like them, and in that it is kinder than this one.
The second set was calmer, with 10 of 53,300 pings late by 30 to 60 ms, so its shorter tail need not be the code's merit.

## Faults

The sites and load of `scenarios/crashes.toml` (60% of capacity), scored for 180 s, with the events below. The clients of
sites 0, 5, 33 and 47 ran on other machines, through TCP forwarders, with `tcp_retries2=5` and `tcp_syn_retries=1`. Clock error: 17 to 18 ms.

**The first run failed** (commit `e4a0ea7`): 103,723 batches were `missing`. The nodes had recovered, but three of those four
subscribers never read again. A machine that loses power closes no connection, and a subscriber only listens. The lab cannot
show this, because there the kernel survives. Our C++ and Python clients had the same flaw. All now probe a silent
connection (`335cf89`). The second run is the first with that fix alone. The third repeats it at `4329b08`.

| | third run, `4329b08` | second run | one machine, `e4a0ea7` |
| --- | --- | --- | --- |
| violations; lost with the disk | 0; 0 | 0; 0 | 0; 0 |
| goodput, of 8.27 MB/s offered | 8.19 | 8.18 | 8.18 |
| p99, counting the absent sites | 53 s | 52 s | 52 s |
| bystanders' p99 | 0.30 s | **17.3 s** | 0.96 s |
| at 5 s, sites 0, 33 and 47 lose power for 5 s: caught up in | 5.6 s | 4.1 s | 4.7 s |
| at 25 s, Oceania is cut off for 10 s: caught up in | 6.2 s | 12.5 s | 12.7 s |
| at 50 s, uplinks 18 to 21 fall from 200 to 20 Mbit/s for 15 s: worst second's p99 | 0.98 s | **20.3 s** | 2.1 s |
| at 80 s, site 5's machine is destroyed; an empty one starts 49 s later: caught up in | 32.3 s | 32.0 s | 32.7 s |

The two bold figures come from our shaping. `tc qdisc change` to a smaller burst can leave a packet at the head of the queue
that never fits again, so three of the four uplinks sent nothing at all for 15 s. Their backlogs stood still, and the same
happens without Tallyrun. We repeated **the drop alone** with `tc qdisc replace`, scored for 30 s: no violation, no refusal,
share 0.999, p99 1,130 ms, worst second's p99 1.9 s, `recovery_s` 7.4, clock error 6.5 ms. The third run
used `replace` too. Its slowest bystander took 1.2 s, and the clock error left 95 orders of receipt and delivery undecided. Its `recovery_s`
is 95, a span that takes in the absence of site 5.

## A thousand nodes

`scenarios/thousand.toml`, 14 to 19 nodes on each of the sixty machines, each with its own two buckets.
**Not shaped:** nodes on one machine have no delay between them, where the scenario has 20 to 50 ms, and the dialling side of
a key exchange bypasses its buckets. A machine's nodes share its disk and cores. Clock error: 16 ms.

| run | traffic inside a machine | p50, ms | p99 | refused | violations | largest node | repair requests a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, `e4a0ea7` | bypasses the buckets | 1,083 | **19,433** | **691** | 0 | 51 MB, 0.60 cores | 220,000 |
| 2, `e4a0ea7` | passes them | 198 | 300 | 0 | 0 | 47 MB, 0.12 cores | 0.2 |
| 3, `4329b08` | passes them | 238 | 402 | 0 | 0 | 50 MB, 0.35 cores | 70 |

A node finds its uplink's queue by probing its three nearest peers. In run 1 those were on its own machine and saw no queue,
so relays took their uplinks for up to nine times their size, and one of them drew much of the traffic and dropped it. Members
who share a building would meet the same. Since `ede0394` a node passes over such peers; that was not run on these machines.

**Run 3 is worse than run 2.** Its slowest batch took 5.9 s, against 0.6 s, and four of its sixty seconds had a p99 above 5 s.
Uplinks on at least three machines dropped packets, where none had before. We have not found the cause, and with one run
on each set of machines we cannot tell the code's part from theirs.

The clock error left 2,709 orders of receipt and delivery undecided in run 2, and 1,960 in run 3, among 4,902 scored batches.

### When a machine loses power

The same scenario on twenty machines of 8 cores, fifty nodes on each. One machine loses power for ten seconds while the load is scored.
**Shaped:** only the round trips between regions, 20 to 300 ms, at MTU 1500. No link has a cap, and nodes on one machine have no delay between them.
The victims' clients run on another machine, and reach them through a TCP forwarder. One run of each commit.

| commit | bystanders' p99, ms | their slowest batch | refused to bystanders | their share | caught up | violations | clock error |
| --- | --- | --- | --- | --- | --- | --- | --- |
| target | < 600 | < 1,500 | 0 | | | 0 | |
| `e3ab6ad` | 342 | **1,734** | **4** | 0.985 | **never seen** | **3,385** | 7 ms |
| `201fc3e` | 299 | 1,033 | 0 | 0.994 | 16.4 s | 0 | 19 ms |

In the first run the victims' subscribers never read again, and every violation is a batch that they missed. The forwarder answered their keepalives itself, so they
could not learn that the machine was gone. In the second it kept its own connections alive, and they resumed. The clock error left 2,216 orders undecided there, among 4,833 scored batches.
