# Two hundred and a thousand members on separate machines

## The question

Do `two-hundred-full` and `thousand-busy` keep their figures on real nodes, with real disks and committed readers? What do the others see when a tenth of the machines lose power?

One machine cannot say. `thousand`, with an eighth of the bytes of `thousand-busy`, [takes 25 of its 32 cores](small-rates.md#a-thousand-members), and has a p99 of 2.5 s where the simulator has 0.5.
Either the machine is the limit, or something in a node grows with the members; we suspect the sixteen voters. With cores to spare, the first cause goes and the second stays.

## How to make the links

| option | |
| --- | --- |
| Token buckets on each node's port, and delay between the machines, [as before](earlier-hosts.md) | Members on one machine have no delay between them, and key exchanges bypass the buckets. Both had spoilt runs |
| A machine for each member | Over three times the cores, and the buckets stay |
| **The lab's emulator, spread over the hosts** (`lab/wan/trunk.h`) | Every pair has the scenario's delay, and every member its two queues, wherever it runs |

Members on one machine then share only its cores and its disk. Times are not sent as "so long from now": the real network's jitter would then reorder packets. Each host learns each other's clock from the quickest crossing.

**What the machines carry.** Four of them, with 4 cores each, sent and received UDP at once with iperf3, at an MTU of 1500.

| Mbit/s, each way | lost | cores, with iperf3 |
| --- | --- | --- |
| 100 | none | 0.1 to 0.9 |
| 200 | none | 0.4 to 1.0 |
| 400 | up to 13% | 0.7 to 1.2 |
| 800 | up to 59% | 1.3 to 2.1 |

One large member of `two-hundred-full` sends 250 Mbit/s by itself. So the large runs had an MTU of 60,000 between the hosts, which lost nothing. The nodes still see 1500.
With 25 writers a disk made 1,200 to 6,600 syncs a second, at a median of 4 to 19 ms. We took fifty machines of 6 cores, so that each has one large member of `thousand-busy` and nineteen small ones.
`eight`, on three of the four machines, had a share of 0.928 and a p99 of 556 ms.

## What the first runs showed

One run each, with 30 s scored, or 60 s with a power loss. The two commits ran on different sets of machines. `two-hundred-full` also had tentative readers when healthy.

| | `659fd0a6` | the first four changes below |
| --- | --- | --- |
| `two-hundred-full`: share; worst origin | 0.894; 0.71 | 0.896; 0.69 |
| p50; p99, ms | 690; 971 | 565; 774 |
| `thousand-busy`, none refused: p50; p99 | 598; 984 | 446; 759 |
| its nodes' cores: all; the busiest | 79; 0.42 | 82; 0.38 |
| the same, 100 members without power for 11 s: bystanders' p99 | 1,808 | 1,021 |
| caught up in, s | 29 | 37 |
| violations | 0 | **2** |
| `two-hundred-full`, 20 without power: bystanders' p99; their share; caught up in | | 885 ms; 0.70; 15 s |

**The voters' CPU is not the limit.** The busiest takes 0.4 cores, and the median large member 0.27.

**The two violations** were `seen_before_receipt`, by 38 and 101 ms, at one origin that had restarted. Its clients ran on another machine, so that they would survive.
A node forwards a batch once the socket has taken the receipt, or after half a second. Both batches were forwarded well within that half second, so the receipts had left the node.
In those seconds other connections between the two machines stood still for 200 to 550 ms, and another tenant took a core of the origin's machine. So we blame the way to the client, though we have no capture to prove it.
We left the check as it is, and gave each such host's clients a machine of their own.

## What we changed

The simulator takes ten minutes of a core for `thousand-busy`. So we tried the options on a model of it: 250 members, of which twenty have 50 Mbit/s, at the same load of 60%. A relay then takes as long to fan out one datagram, 60 ms.
Its members were made to gather datagrams for 75 ms, as among a thousand. Seed 1, 30 + 25 s.

| the model, simulated | p50, ms | p99 | tentative p99 | repair requests | modelled cores |
| --- | --- | --- | --- | --- | --- |
| before | 511 | 735 | 556 | 16 | 5.9 |
| voters first in each round | 497 | 705 | 560 | 11 | 5.9 |
| voters on arrival, ahead of the queue | 430 | 693 | 690 | 69,451 | 6.3 |
| the same, and others do not follow what a voter has | 425 | 593 | 581 | 3 | 6.0 |
| only gathering for 25 ms | 468 | 696 | 514 | 3 | 7.5 |
| **the last two together** | **381** | **540** | **529** | **2** | **7.6** |
| and votes twice as often | 362 | 544 | 518 | 84 | 7.9 |

**1. An express lane to the voters** (`relay/express_lane.h`). A chunk waited in a relay's queue, and only then did its votes set out across the world. Sixteen copies of a thousand cost a relay a millisecond, so they now go at once, and the two waits overlap.
A commit then adds about 10 ms to the p99, in place of 180. In `two-hundred-full`, simulated for 30 + 10 s, the p99 fell from 767 to 655 ms at the same share.
At first the voters told their neighbours what they had, and those fetched chunks that were still queued.

**2. Shorter gathering.** An ordinary member let datagrams gather for 75 ms, to save wake-ups on a machine that a thousand share. Now it takes 25 ms while no host is late. The price is a quarter more CPU, where there is some to spare.

**3. No hubs that cannot relay.** While the first load came, eight large members were not yet relaying, and the rest seemed full. So 297 members with 10 Mbit/s became hubs, and none stepped down, since that took a load under 30%.
They relayed nothing, for one datagram would take them 1.2 s. But each exchanged keys with everybody, and used 0.11 cores in place of 0.05. Now such a member neither steps in for load nor stays. A member that restarts makes about 70 key exchanges, where it had about 350 hubs to meet.
Messages that only keep paths alive fell from 105,000 a second to 16,000.

**4. Rounds always announce the one before,** from about 500 members on. They did so only once a receiver had reported loss, which takes a heartbeat of 5 s. So a single burst of loss was found seconds late.
It costs 0.14% of the uplinks in the model. Its gain was not measured by itself.

**5. Queries are clocked by their answers.** Members that came back had most of their backlog after 12 to 24 s, but read the quiet streams up to ten seconds later, in the order of the streams' numbers.
They had missed the votes, and asked about 128 streams in each examination, 2.5 s apart. Now each answer frees a place for the next query.
**By itself that gained nothing:** at `bff9c66a` they caught up in 39 s, with no violation and a bystanders' p99 of 680 ms. Only those with large uplinks were done in 15 s, which pointed to the second cause.

**6. Queries are paced as going to sixteen members.** They travel in frames of votes, and those could take an eighth of the uplink, reckoned as if each went to everybody. So at 10 Mbit/s one frame of queries held up the next for four to nine seconds.
With both changes the median member caught up in 19 s in place of 29, and the last in 31 in place of 39. That is one run against one, on different machines, with other changes between them.

## The answer

[The final runs](../docs/benchmarks-hosts.md) are of `1b4bd552`. `thousand` has a p99 of 427 ms once it has cores: its nodes take 56, and the busiest voter 0.29. So on one machine the machine is the limit.

| what is still missed | why, and what the links would allow |
| --- | --- |
| The worst origin of `two-hundred-full`: 0.72, for 0.75 | The 190 quiet origins get all that they offer, 2.95 MB/s. So the ten busy ones bear all of the headers and votes: they are left 1.44 of their fair 1.93 MB/s, or 0.747 if they shared it evenly. The uplinks are 97% full |
| The p99 of `thousand-busy` with seed 1: 672 ms | One machine lost 0.95 of its six cores to other tenants, and had the last reader of two thirds of a sample of the batches. For 98% of the readers the three seeds' p99 is 552, 540 and 533 ms |
| Catching up among a thousand takes 31 s | A member reads nothing for 7 to 16 s, while twenty start on one machine and learn of the hubs. The downlink then needs about 9 s for the backlog, which is what the median took |

We did not look into the bystanders' share of 0.72 in `two-hundred-full`. In the earlier run, saving dipped for about ten seconds while the twenty caught up.

Relays on machines that lost cores to other tenants also overflowed their own uplinks, by 30 datagrams a second in the first healthy runs of `thousand-busy`, with estimates up to 14% too high. In the final runs it was 0 to 3, after `bd6a7e6f` and on calmer machines.

## Wrong guesses

- **The voters' load.** See above.
- **Late votes are cured by more votes.** Twice as many left the p99 where it was.
- **Fewer hubs would make a restart quick.** The first reading came after 7.7 s in place of 8.8, at the median. Twenty nodes start together on six cores, and fill them for most of that time.

## The tables that the manual had up to 0.6.0

### Healthy

Figures are for seeds 1, 2 and 3. `thousand` ran once.

| scenario | figure | target | measured | |
| --- | --- | --- | --- | --- |
| `two-hundred-full` | share of the optimum | 0.85 | 0.901 · 0.900 · 0.900 | met |
| | the worst origin's | 0.75 | 0.721 · 0.726 · 0.715 | **missed** |
| | p99, ms | 750 | 692 · 697 · 684 | met |
| `thousand-busy` | refused | 0 | 0 · 0 · 0 | met |
| | p99, ms | 600 | 672 · 595 · 569 | **missed** with seed 1; seed 2's margin is within the clock error |
| `thousand` | refused; p99, ms | 0; 600 | 0; 427 | met here, but the target is for [one machine](../docs/benchmarks.md) |

These runs are of an earlier release. In the flow simulator (`tallyrun-sim scenario`, seed 1), this one carries 0.911 in `two-hundred-full`, with a worst origin of 0.75 and a p99 of 534 ms.
`thousand-busy`, cut to 30 s of warm-up and 15 s scored, has a p99 of 483 ms there.

No node took more than 0.45 cores or 90 MB. Among a thousand, the median took under 0.07 cores.

### When a tenth of the machines lose power

Five machines lose their processes and every write that was not synced, and their nodes start again 11 s later. One run each, with seed 2 and 60 s scored.

| scenario | members down | bystanders' p99; slowest, ms | their share | the last member caught up in |
| --- | --- | --- | --- | --- |
| `two-hundred-full` | 20 | 872; 1,290 | 0.72 | 13 s |
| `thousand-busy` | 100 | 727; 1,094 | 0.99, and none of theirs refused | 31 s |

So during such a fault the bystanders do not keep the healthy targets. Among a thousand, the median member that came back read its first batch after 9 s.

### Method

Commit `1b4bd552`, with default settings, committed readers and the scenarios' full lengths. The commands are those of [Several machines](../docs/lab.md#several-machines).

- **Machines.** Fifty virtual machines with 6 cores (AMD EPYC) and 24 GiB. Each runs four or twenty nodes, with their clients and with both stores on its disk. The clients of a machine that loses power run on another.
- **Links** are the lab's, emulated for each member at an MTU of 1500. The emulators exchanged packets at an MTU of 60,000, through tunnels that use the machines' cores, and lost none.
- **Noise.** Other tenants took up to 1.3 cores of some machines, and processors may differ by a factor of two. A batch counts as delivered when the last member has read it, so the slowest machine sets the p99.
- **Clocks** agreed to within 7 to 14 ms.
