# Two hundred members on shared machines

## The question

`two-hundred-full` carried 0.39 to 0.65 of its optimum on 25 shared machines, a few of which had lost over half of their cores. Origins were limited by the intake of a few members, while most cores idled.
Where does that time go, how much of it is the lab's own, and what does the network do with the default voters, which the lab did not give it?

One machine cannot say: the nodes take fifty cores and exchange 8 Gbit/s. The simulator has no disks, threads or emulator.

Figures are from **real nodes** with committed readers and a hundred voters, one run each with 30 + 30 s, unless they say otherwise. No run had a violation. *Lost* is the cores that other tenants took from the worst machine.
That changed from run to run, so we also made trouble of our own: **stops**, which halt a machine's nodes for 60 ms in every 100, with or without its emulator; and **hogs**, which take each of its cores for slices of 20 or 45 ms.

## How much was the lab's own

Most of it. Flights reach a late machine out of order, and the emulator took each one that came after a later one for an overflow. So downlinks that were a third full dropped thousands of packets a second, and their members rightly reported narrow links.
Such a flight now gets the time that the wire has left unused (`lab/wan/link.h`).

| 25 machines of 6 cores, and the nodes of `a150ab0d` | lost | drops a second at that machine | share | p50; p99, ms |
| --- | --- | --- | --- | --- |
| the lab as it was, 20 s scored | 4.0 | 4,060 | 0.45 | 11,938; 22,864 |
| the same with sixteen voters | 4.0 | 2,316 | 0.69 | 4,007; 16,102 |
| **mended** | 3.0 | 0 | 0.87 | 834; 1,233 |
| hogs take 75% of one machine: as it was | 3.9 | 4,653 | 0.11 | 22,996; 37,208 |
| mended | 3.9 | 0 | 0.45 | 16,136; 35,383 |
| hogs take 62% of three: as it was | 1.0 | 54 | 0.78 | 1,083; 2,009 |
| mended | 1.2 | 0 | 0.81 | 1,192; 2,209 |
| mended, with stops on three: only their nodes | 1.8 | 0 | 0.79 | 952; 2,331 |
| their emulators too | 2.0 | 0 | 0.81 | 1,054; 2,451 |

So whether the emulator stops makes little difference any more. The runs in [the earlier table](where-the-time-goes.md) had this flaw too.

The lab still costs a machine about 1.6 cores beside its nodes' 2: the emulator 0.5, and the rest for the clients and the tunnels. One that is left with two cores or fewer **really cannot keep up**, and had 0.1 to 0.3 of them idle. So we went on with eight cores.

## Against 0.6.0

**The targets, 0.80 and 900 ms, are not both met:** the share is about there, and the p99 is not. These runs are all from one set of 25 machines with eight cores, and have the mended lab.
Hogs took 62% of three machines, and other tenants about half of two more. The first six alternate, with 40 + 40 s and seeds 1, 2 and 3.

| | lost, at the two worst | share | p50; p99, ms |
| --- | --- | --- | --- |
| `2265124f` | 4.5, 3.7 · 4.6, 3.4 · 4.8, 1.9 | 0.753 · 0.769 · 0.823 | 978 · 929 · 893; 2,635 · 1,725 · 1,438 |
| this entry's changes, and the first for [late members](a-late-member.md) | 4.4, 4.0 · 4.6, 2.5 · 4.7, 4.3 | 0.825 · 0.859 · **0.773** | 990 · 802 · **1,097**; 1,511 · 1,169 · **1,607** |
| the same once more, with probes | 4.6, 4.1 | 0.771 | 1,275; 1,848 |
| with [a bound on readings](#an-uplink-of-2700-mbits) and [late threads](a-late-thread.md), with probes; seeds 1 and 3 | 4.6, 4.1 · 4.9, 3.7 | 0.790 · 0.814 | 917 · 908; **2,751** · 1,330 |
| without hogs: `2265124f` | 4.7, 3.8 | 0.836 | 877; 1,318 |
| without hogs: as built | 4.8, 3.1 | 0.838 | 782; 1,161 |

The third pair went the other way, and the second machine then lost twice as much. In the run with 2,751 ms, one punctual machine's disk stood still for two seconds.

## Where the time goes

On those machines, with hogs: `a150ab0d` before, and the run with seed 3 after. The limit is 4.87 MB/s, and 205 ms at p50 and 290 at p99, [counted as before](where-the-time-goes.md#the-table).
We followed a third of the blocks from the last reader back along the chunk that came last. Typical batches are those from p45 to p55. Ways are means, in ms.

| | before: typical; slowest 2% | after: typical; slowest 2% |
| --- | --- | --- |
| **Share** | 0.751 | 0.814 |
| **Saved until read by the last member:** p50; p99 | 971; 1,782 | 908; 1,330 |
| by the last on a punctual machine | 788; 1,491 | 730; 1,098 |
| offered until saved (before 0) | 746; 839 | 892; 712 |
| first hop | 60; 15 | 53; 41 |
| in the relay, and under way | 477; **1,006** | 411; 463 |
| repair | 7; 236 | 18; 399 |
| in the reader's socket | 32; 25 | 25; 51 |
| gathered, checked and stored | 57; 74 | 50; 59 |
| sync | 142; 165 | 180; 196 |
| votes, beyond that | 80; 59 | 49; 34 |
| recording the commit, and reading | 114; 136 | 125; 122 |
| **Half · 90% · the last,** of the typical batch: received | 538 · 569 · 633 | 478 · 510 · 565 |
| synced | 558 · 667 · 874 | 498 · 620 · 831 |
| committed | 700 · 766 · 891 | 642 · 713 · 836 |
| read | 722 · 803 · 969 | 668 · 738 · 911 |
| **The last reader** was on one of the five or six starved machines | 98%; 97% | 100%; 100% |
| its last chunk came from one | 19%; 73% | 19%; 60% |
| **The median machine,** of eight cores: nodes; idle; lost | 2.1; 3.4; 0.7 | 2.0; 3.8; 0.3 |
| plans that a receiver limited | none | none |

Punctual members' uplinks were 99% full in both.

## An uplink of 2,700 Mbit/s

The first run with probes had relays' queues of 366 ms, where 220 are usual. One starved member's estimate had leapt from 20 Mbit/s to about 2,700, judging by the plans. It relayed nothing, so it never learned better, and every plan was half too high.
A sample's span can be next to nothing: when a machine lets its probes go all at once, or when a stall is left out of it. We did not find which it was. One reading now at most doubles an uplink's estimate, and the three runs since had no such leap. We do not know whether the alternating runs had one.

## A late machine is no narrow downlink

A virtual machine that waits for a core holds datagrams up before its kernel stamps them. All probes are then late alike, which is how a node knows a queue on its downlink. Two rules allowed for that, both only above 96 members.
A node took its lateness off that queue, and origins [did not follow the dips](where-the-time-goes.md#not-following-every-dip) of a few receivers.

**One rule replaces both** (`measure/downlink_gauge.h`). A link with a queue is never silent, and a machine that keeps up soon has no delay again. So a probe that has waited through a silence does not end a sample, and the sample's least delay comes from a moment when the machine ran.
A delay that outlasts ten samples counts, wherever it stands. It has three tuned numbers, where the dips had five.

| `five-continents` on 25 machines, three with stops, 15 + 25 s | lost | plans that a receiver limits | share | p99, ms |
| --- | --- | --- | --- | --- |
| without the rule | 4.9 | 17% | 0.751 | 952 |
| with its first form; seeds 1 and 2 | 4.8; 4.9 | 4%; 0 | 0.822; 0.851 | 966; 811 |

The first form took only a gap of sixteen usual ones for a silence, and waited for a time, not for a number of probes. Among a thousand, datagrams and probes are rare, and that was too little.

| `thousand-busy` on fifty machines with sixteen voters, 60 + 30 s | lost | share | p99, ms: the last reader; the last on a punctual machine |
| --- | --- | --- | --- |
| the first form | 4.8 | 0.92 | 1,436; 848 |
| the first form, and dips are not followed | 4.9 | 1.01 | 3,411; 615 |
| **as built** | 4.9 | 0.99 | 1,448; 646 |

Four members of the thousand still halved their estimates at some time in that run.

**Nor is a full socket a collapse.** A node that read a second late lost datagrams in its own socket, and took that for a fall of its link. It asked the relays to send nothing, and became a laggard. Losses before a datagram that has waited for half a round trip to be read no longer count.

**A member that really cannot keep up** now pushes back at once, as in a small network. These runs had one such machine, of six cores:

| | lost | share | p50; p99, ms | reports of a collapse |
| --- | --- | --- | --- | --- |
| dips are not followed | 4.0 | 0.54, though about 0.87 was saved | 9,164; 22,740 | 3 |
| they are | 3.8; 4.0 | 0.73; 0.51 | 1,917; 5,845, and 3,202; 11,251 | 2; 2 |
| **and the socket's losses do not count** | 4.1 | 0.63 | 2,845; 8,999 | 0 |
| and a late laggard may ask for more at once | 4.1 | 0.53 | 3,744; 11,363 | 0 |

The differences between the last three rows are within the noise. **The price** is that everybody follows a short trouble too: one machine's disk stood still for ten seconds, and that run carried 0.74.

## The default voters

The lab gave a large network the sixteen members with the largest uplinks as voters. A roster gives it the first hundred, and so does a scenario now. In `two-hundred-full` those are all of Europe and most of North America.
They are too many to be served first, so a commit comes about 140 ms after the block, where sixteen took 10.

| **simulated**, 32 + 16 s | share | p50; p99, ms | p99 if votes left at once | control; idle, % of the uplinks |
| --- | --- | --- | --- | --- |
| a hundred voters | 0.896 | 542; 679 | 640 | 4.0; 1.4 |
| voters first in each round | 0.895 | 558; 698 | 630 | 4.4; 1.3 |
| receivers in the order of their votes' longest way | 0.893 | 556; 690 | 629 | 4.4; 1.3 |
| pivots, from each member's farthest round trip | 0.891 | 537; 681 | 621 | 4.3; 1.6 |
| only the choice of relays by that | 0.886 | 557; 696 | 642 | 4.3; 2.0 |
| **votes wait for a slow relay's next train** | **0.908** | **553; 700** | 642 | **2.7**; 1.4 |
| the same, but they rather leave early than late | 0.903 | 545; 685 | 644 | 3.5; 1.3 |
| the same, with pivots | 0.899 | 553; 697 | 631 | 3.4; 1.6 |
| the same, with 0.75 of the queues' target | 0.900 | 532; 672 | 613 | 2.7; 2.1 |

**Votes take the train.** A small relay has one for each peer every 60 or 119 ms, and votes looked for one for 25. So nearly all left alone, and were a fifth of all datagrams. The change also saves 8% of the modelled CPU. `five-continents` stays at 0.933 and 400 ms.

**One long frame silenced a voter.** A reader that asks for single votes is told all two hundred again. The voter then waited as if it had sent that to everybody: 640 ms at 20 Mbit/s. Only real nodes showed it, and only beside a late machine. A frame now counts for at most the mean one.

| two sets of machines | lost | p99 of the last reader on a punctual machine, ms | of which the slowest 2% waited for votes |
| --- | --- | --- | --- |
| before | 4.8; 3.4; 1.5 | 1,066; 913; 777 | 466; 438; 206 |
| after | 4.9; 3.3 | 876; 882 | 157; 234 |

Those runs let the mean stand for the frame in all of a vote's costs. That changed small networks too, and `Bystanders.KeepTheirRateBesideOneThatIsCutOffAgainAndAgain` fell to 0.949, and by 0.006 over eight seeds. So it now counts only in the one wait that has no bound.
Both rules for votes hold only above 96 members, since no smaller network gained.

**Among a thousand the default fails.** 85 of the first hundred of `thousand-busy` have 10 Mbit/s, and reach most members only through hubs. Blocks were stored everywhere within a second, but commits took 100 s, and the share was 0.15.
By our count, a voter's votes for a thousand readers need about half of such an uplink, and may take an eighth. We did not try to mend that. Those two scenarios now ask for a committee of sixteen.

## What stands in the way

- **A block takes 380 ms to get through a starved reader,** and 35 through a punctual one. Half of that is its sync, and a third the record of its commit and the reading. On a machine that lacks cores, each hand-over between threads waits for one.
- **Punctual readers leave no room for that.** They have 610 to 730 ms at p50. With the quietest machines that we had, of which the worst lost 1.5 cores, the network had 0.887 and a p99 of 780 ms.
- **A hundred voters miss the promise of 600 ms even in the simulator.** Storing a block everywhere takes 545 ms at p99, and votes that left at once would make that 642. A shorter queue buys 28 ms for 0.8 points of share.
- **Starved members' uplinks are partly lost.** Those of small ones often do not become hubs: about half of the starved members relayed.
- **Late relays still overflow their uplinks,** by up to 240 datagrams a second on a machine. A third of the slowest batches waited for such a repair, for about a second.
- **A machine that cannot keep up** slows everybody, as it should, but in swings between a tenth of the load and all of it.

## Wrong guesses

- **The emulator's lateness spoils the row.** It was its order. Stopping it with the nodes changed nothing.
- **A late laggard is held back by its credit for requests.** It fetched 1.2 to 2 MB/s, which is just what that credit allows. With ten times as much the network did no better: its machine had no core to spare.
- **Pivots would work among two hundred.** They bring the votes 20 ms sooner, and the others' blocks as much later.

`AnOrigin.GoesOnServingOnOverloadedLinksThatDropWithoutQueueing` failed on two builds in which small networks' votes waited for trains too. It plays just above the rate, 0.58 Mbit/s, at which its time runs out. Of 85 rates between 0.585 and 0.7 it failed at three with the first form of both rules, and at one, 0.6121, without any change.

In one run of two hundred members, the quietest, the worst origin's share was 0, though all nodes ran and nothing was violated. We had not kept its logs. In the twelve later runs every origin saved.

The probes, scripts and switches are in the commit "Keep the probes and switches for shared machines in the history".
