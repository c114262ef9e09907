# What would shorten a commit

Nothing here is built yet. Figures are **simulated** at `621a69ff` with throwaway switches, unless they are marked as *replayed*, *read* from the code, or *estimated*. The lab was not run.
A run is `five-continents` cut to 6 s of warm-up and 6 s scored, with seed 1. Seeds 1 to 3 give a share of 0.926 to 0.930, a p50 of 409 to 410 ms and a p99 of 486 to 500. So 0.005 of share and 15 ms of p99 are noise.

## The problem

A commit takes 409 ms at p50 and 499 at p99. Distance and full uplinks allow 185 and 290. The aim is 330 and 420, at a share of 0.93.

## Where the time goes

We logged when each chunk was dispatched, reached its relay, entered a round and left for each receiver, and when each frame of votes left and was counted. From that log we *replayed* every block's commit at its last reader,
taking out one more kind of wait in each row. With nothing taken out, the replay gives the simulator's own figures. One wait can hide another, so the rows depend on their order.

| wait, ms | at 1/50: p50 | p99 | at real rates: p50 | p99 |
| --- | --- | --- | --- | --- |
| **as simulated** | **409** | **499** | **350** | **429** |
| votes in link queues, and held by the reader's `Coalescer` | 21 | 18 | 3 | 6 |
| votes waiting for their interval | 35 | 33 | 32 | 28 |
| the voter's sync, of 2 ms | 3 | 3 | 5 | 6 |
| chunks in link queues, and blocks held by the `Coalescer` | 16 | 17 | 3 | 2 |
| the receiver's turn in a round | 8 | 7 | 3 | 0 |
| the relay's queue | 88 | 76 | 60 | 44 |
| dispatch, and the first hop's links | 8 | 5 | 14 | 3 |
| distance through a block's worst relay, beyond its mean one | 23 | 51 | 23 | 51 |
| through its mean relay, beyond the best one | 22 | 14 | 22 | 14 |
| distance through the best relay | 185 | 275 | 185 | 275 |

Real rates are `--scale 50`, with only 3 s of warm-up and 1 s scored (973 batches). A block has 26 kB at 1/50, takes eleven relays, and waits for the worst. So a target of about 57 ms for the queues costs 88.

## What each lever gains by itself

| lever | switch | share | p50; p99 | control, % of uplinks | modelled cores |
| --- | --- | --- | --- | --- | --- |
| none | | 0.926 | 409; 499 | 1.9 | 16.5 |
| **relays** by the time to a commit | `Route::way` is that time by the true distances (idealized) | 0.930 | 404; 500 | 1.9 | 16.5 |
| a round serves the deciding voters first | sorted by the true distances (idealized) | 0.931 | 410; 493 | 1.9 | 16.5 |
| a whole quorum in the express lane | the first 40 sites | 0.855 | 409; 504 | 1.9 | 16.6 |
| half the queues' target | in `Routes::set_rate` | 0.917 | 386; 457 | 1.9 | 16.3 |
| rounds and trains of half the size | | 0.929 | 403; 487 | 2.0 | 18.5 |
| less spreading | `kOwnQueueWeight` 0 | 0.929 | 404; 488 | 1.9 | 16.5 |
| shorter queues in the uplinks | 0.4 of their `queue_tolerated` | 0.927 | 404; 486 | 1.9 | 16.5 |
| **votes** are counted as they come | the `Coalescer` holds only blocks | 0.929 | 392; 475 | 1.9 | 16.5 |
| nothing gathers for over 3 ms | `store_interval` | 0.929 | 390; 473 | 1.9 | 18.4 |
| near voters do not wait longer | `leisure_with` is 1 | 0.928 | 392; 487 | 2.3 | 16.5 |
| on data | they ride on any train, 1 ms after the last frame | 0.922 | 389; 481 | 2.6 | 16.4 |
| on events, nearly | an interval of 10 ms, and no leisure | 0.919 | 381; 474 | 2.7 | 18.1 |
| combined under one MAC | a frame costs 0.3 of its text, and counts as before (idealized) | 0.936 | 408; 494 | 1.2 | 16.5 |
| **a committee** of the thirteen largest uplinks | | 0.937 | 318; 401 | 0.9 | 17.4 |
| thirteen that survive the loss of any region | four each in Europe, North America and Asia, one in Oceania | 0.933 | 338; 406 | 0.9 | 17.4 |

The first committee has five seats in Europe and needs nine, so it stops if Europe is lost. Either bears four faults, where sixty voters bear nineteen.
The model of cores leaves out the counting of votes and the wake-ups that commits cause. [Gathering saved a tenth of a real node's CPU](small-rates.md#what-each-change-gains), so the votes' part of that must be measured in the lab.

Votes that are combined by a collector were only *replayed*, without timers. Sent straight they give 353 and 448 ms, through one member of the reader's region 363 and 459, and through the origin 450 and 591.
Their MACs are pairwise, so a collector saves only headers.

### Together

*Quick votes* are counted as they come, ride on any train, have no leisure, and leave by themselves after 25 ms.

| | share | p50; p99 |
| --- | --- | --- |
| quick votes | 0.920 | 362; 456 |
| and less spreading, and 0.7 of the target; seeds 1 to 3 | 0.915 to 0.919 | 343; 432 to 441 |
| **the second row, with relays by the time to a commit; seeds 1 to 3** | **0.914 to 0.916** | **337 to 339; 414 to 421** |
| the second row, with combined votes | 0.923 | 344; 434 |
| the same with 0.6 of the target, and shorter queues in the uplinks | 0.915 | 335; 420 |
| the committee that survives a region; votes counted as they come and every 25 ms; less spreading | 0.935 | 309; 379 |
| the same with the thirteen largest | 0.935 | 293; 356 |

**No row reaches its aim**, which for a committee is 0.94, 280 and 360. With all voting, the delay comes within reach for about a point of share.

### On narrow links

These are `tallyrun-sim random --seeds N`, cut to 12 s and 8 s. A cell has the share, and the control's percent of the uplinks.

| | today | combined votes | three times the interval | thirteen voters |
| --- | --- | --- | --- | --- |
| 880044, 44 members | 0.792; 7.5 | 0.816; 5.5 | 0.811; 6.0 | 0.834; 4.1 |
| 880026, 65 members | 0.771; 14.2 | 0.437; 8.6 | 0.798; 11.7 | 0.848; 5.9 |
| the same, seed 2 | 0.621; 13.1 | 0.802; 10.9 | | |

880026 declares no links, and collapses at its start. The run with 0.437 was still recovering when it was scored, so these shares tell little. Use the full warm-up.
A frame of votes has only 45 to 60 bytes there, beside 55 of headers. And thirteen voters still leave 4 to 6% of control. So cheaper votes alone will not bring these networks to 0.90.

## Syncs

*Read* from the code, eight lie in a row between a submission and its committed delivery. Each group also waits for the one that is under way.

| step | syncs | where |
| --- | --- | --- |
| the origin saves | the segment, and two copies of the manifest | `Committer::carry_out`, `Mirror::extend` |
| a voter stores | the same three, at most every RTT/32 | `Syncer` |
| the reader records the commit | two copies, at most every RTT/32 | `CommitRecord` |

The clock of our figures starts after the first step. **The simulator has one sync for the second, and lacks the third**, so it flatters the product. *Replayed* with group commit, and with votes leaving at their logged times:

| a sync takes | in a row at the voter; at the reader | p50; p99 |
| --- | --- | --- |
| nothing | | 385; 476 |
| 1 ms | 3; 2, as today | 396; 489 |
| 10 ms | 3; 2, as today | 465; 560 |
| 10 ms | 2; 1, if only the copies are synced side by side | 422; 513 |
| 10 ms | **1; 1** | **413; 505** |
| 10 ms | 1; 0, which would bring back [B33](bug-b33-commit-published-unstored.md) | 397; 488 |

These rows leave out the votes' links and gathering. So syncs of 10 ms add over 80 ms today, and would add 28, where the aim is 35. A save would fall from 30 to 60 ms to 10 to 20 (*estimated*).

What was built, and why not the four copies that were first designed, is in [one sync in each step](one-sync.md).

## What changes on the wire and the disk

By [the rules for formats](../docs/upgrades.md#changing-a-format), **none of it needs a joint restart**. One would only spare us from supporting two formats side by side.

| change | format |
| --- | --- |
| one sync | Disk format 9: the manifest carries blocks |
| combined votes | Wire format 11, for each pair: an entry with one MAC over the hashes of several votes. Four to a MAC make a vote two bytes, not five (*estimated*). It counts only once the reader has all those blocks, [which we did not simulate](carrying-votes.md#not-tried) |
| relays by the time to a commit | A heartbeat extension, which older nodes skip: the relay's time to a commit at its last reader. A relay knows only its own round trips, so this needs the voters' too |
| quick votes, queues, gathering, a committee | None |
| the replay window | None (*read*). Its 8,192 counters belong to one session, and only the receiver knows the size. That is 10 ms only if one pair has all 10 Gbit/s, and 580 ms if 59 peers share them. 65,536 would give 79 ms, for 8 KiB a session |
| votes that overtake in the shards | None, if a datagram gets its counter as it leaves. Today `Sealer` numbers it as it is queued, so overtaking would look like loss (*read*). Separate counters would change the seal, whose two flag bits are taken |

## Wrong guesses

- **Choosing relays for the quorum would gain 50 to 100 ms.** It does shorten the distance through a block's worst relay, from 230 and 340 ms to 215 and 290. But by itself the commit gains 5 ms and nothing. Only beside shorter queues and quick votes does the p99 gain, by 19 ms.
  Pricing detours more, or the usual queue less, only idled the uplinks (0.923 and 0.920).
- **Timers and syncs were all that votes wait for.** The reader's own gathering takes 17 ms at p50, half as much as the timers.
- **The links' standing queues were that wait.** A packet spends 3.7 ms in its uplink and 0.2 in a downlink. Capping the pacer at 0.99 of the true link, behind the estimate's back, gave 513 and 640 ms.
- **The express lane would serve a quorum as it serves a committee.** With 40 or 46 members in it, 6 to 8% of the uplinks idled.
- **Holding blocks back longer would shorten the queues.** `kHoldGainMax` of 3 gave 410 and 498 ms.

## The work, in the order of its gain

No two packages share a file. The last should land first, since the others are judged by it.

| package | files | gain at p50; p99, ms |
| --- | --- | --- |
| 1. Plan a committee that survives any region. It stays the governors' choice | `src/plan`, `src/cli/plan*`, `src/scenario` | 71; 93, only where it is chosen |
| 2. One sync in each step | `src/store`, `src/custody`, `sim/fault` | 52; 55 with syncs of 10 ms (*replayed*), and little on a fast disk |
| 3. Quick votes under a budget of bytes, and then combined ones | `src/quorum`; in `src/multicast`: `members/vote_sender*`, `coalescer*`, `planning/host_controller*` | 47; 43, for 0.6 points of share. Combining gives 0.8 back |
| 4. Shorter queues, and only then relays by the time to a commit | in `src/multicast`: `origin`, `relay`, `wire/report*`, `planning/links*`, `state/timing.h` | 25; 42 on top of the third, for half a point |
| 5. Put the floor and this split into the reports, and give the simulator all eight syncs | `sim/flow`, `lab` | none: its figures will rise by about 12 ms (*replayed*) |

The experiments are the commits eca1b127 to d8547d54, which are in the history but not in the tree. Their switches are environment variables, and need `--threads 1`.
