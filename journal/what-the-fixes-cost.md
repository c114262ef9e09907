# What the fixes cost

[Each bug's entry](README.md#bugs) has its own price. This is their sum so far, against `88358b7`.

## Availability

**Starts, and saving**

- After a loss of power, or on a copied disk, a node saves only once every member has answered or is waived ([L1](bug-l1-old-disk.md)).
- After a planned stop and a reboot, a node of a network of odd size needs one peer more than a majority, or a waiver. P18 promised that a majority would do ([L1](bug-l1-old-disk.md)).
- A recovery waits for every member's countersignature, or a waiver ([S7](bug-s7-void-blocks.md)). A member that comes back may have to be waived again ([L5](bug-l5-returning-holder.md)).
- A node that nobody remembers waits for its operator ([L14](bug-l14-no-past.md)). A halted one that has lost its disk may answer retries with `UNAVAILABLE` for good ([L7](bug-l7-halted-origin.md)).
- An old log is kept until the operator deletes it. Each start warns of it, and the recovery may wait for that room ([a log that came back](bug-log-that-came-back.md)).
- An origin refuses once a majority has ceased to store its stream, and behind a block that takes it over a lease ([L4](bug-l4-receipts-without-replicas.md)).
- Where a far member is needed for the majority, fewer heartbeats may be lost before saving pauses ([a stretched lease](bug-stretched-lease.md)).
- A large block may wait at its origin, on one disk, for its turn ([H5](bug-h5-large-batches.md)). Origins slow down for a starved member, as far as the floor ([starved repair](bug-starved-repair.md)).
- Among three, while one leaves, a majority takes both others ([L3](bug-l3-planned-removal.md)).
- After a governors' floor, `Await` may refuse a level for a whole incarnation, even if nothing was skipped ([a lower floor](bug-lower-floor.md)).
- After a lost disk, some producers' old retries get `OUT_OF_RANGE` in place of `ALREADY_EXISTS`, if any proposal was ever replaced. P14 promised that only after 256 gaps ([H16](bug-h16-junk-stays.md#a-void-producers-numbers)).
- On a slow disk a stop can take 20 seconds more ([a stop on a slow disk](bug-stop-on-a-slow-disk.md)).

**Health, and reading**

- Beside a dead member, a node is healthy up to a lease later, and beside a liar two, though it saves as soon. A hostile origin can keep it unready until it is waived ([healthy too soon](bug-healthy-too-soon.md)),
  and so does a block that is damaged at all who had it ([damaged elsewhere](bug-damaged-elsewhere.md)).
- A node whose replicas' disk cannot sync delivers no more of the others' streams ([L6](bug-l6-delivered-unsynced.md)).
- After a start, `oldest` and `new` may wait for three leases ([where reading begins](bug-where-reading-begins.md)), and no stream's end is told without a majority ([an outdated end](bug-outdated-end.md)).
  A first run says `UNAVAILABLE` where it said `NOT_FOUND` ([L17](bug-l17-not-found.md)).
- After a loss of power, a node doubts its named cursors if too many peers have lost their disks meanwhile: among three, one ([new seeds](bug-found-by-new-seeds.md)).
- A thief of a retired key can have readers told `DISPUTED` while the origin is away, and the shipped subscribers fail at that without `on_fault` ([S2](bug-s2-retired-key-fork.md)).
- A copy with a void block may stay `DISPUTED`, or `DAMAGED`, until its origin or the governors speak ([S7](bug-s7-void-blocks.md)). Damage across the end of a closed stream is not mended ([passing damage](bug-passing-damage.md)).
- A liar can put off the report that nobody supplies a ratified block ([invalid after ratifying](bug-invalid-after-ratifying.md)).
- A member that alters chunks is named later, and not within half a minute of its restart ([L18](bug-l18-honest-relay-suspect.md)).
- A page of a table that the disk refuses makes more blocks unreadable, until they are mended ([the index](bug-index-outside-the-limit.md)).

**Trimming**

- It pauses after any start, and while two members cannot hear each other ([L12](bug-l12-consumer-skips.md)).
- After a lost disk, it may wait for an operator to remove `(lost)` ([L10](bug-l10-partial-commit.md), [L11](bug-l11-forgotten-consumers.md)). A start that waits removes no consumer ([removed too soon](bug-removed-too-soon.md)).
- It waits for a member that has skipped at a rival's or a void floor ([a lower floor](bug-lower-floor.md)).
- The first large floor after a start takes twice as long to fetch ([large checkpoints](bug-large-checkpoints.md)).
- The replicas' disk counts as full with a sixteenth to a seventh still free ([two full members](bug-two-full-members.md)).

**The governors**

- If the voters more than triple at once, a trimmed stream waits at the newcomers for `roster floor`. P41 promised that it would not ([H10](bug-h10-growth-after-a-trim.md#hostile-elders)).
- A revoked producer's late blocks need the voters' or the governors' word sooner ([S6](bug-s6-paused-voter.md)): a far origin's after 19 s, not 34 ([a stretched lease](bug-stretched-lease.md)).
  So may blocks under a retired key ([S2](bug-s2-retired-key-fork.md), [S8](bug-s8-silent-member.md)).
  A voter whose record of reservations was spoiled does not count for such streams, until what it then held is trimmed ([spoiled floors](bug-spoiled-floors.md#two-that-a-node-cannot-do-without)).
- Commands that name a block first ask the members, for up to a lease, and more cases take `--shorten` or a second roster ([closed short](bug-closed-short.md), [losses unseen](bug-losses-unseen.md), [an unchecked floor](bug-floor-unchecked.md), [full disks](bug-closing-at-full-disks.md)).
- Two members or producers that rival or void rosters gave one id must both be added anew ([H16](bug-h16-junk-stays.md)).
- `finish-rotation` needs a majority in reach ([H1](bug-h1-rotation-lock-out.md)), and `roster apply` a disk that takes the roster ([confirmed early](bug-roster-confirmed-early.md)).
- During a rotation, half of the briefings of an absent member may fail, and are repeated. One of an earlier release whose key is retired needs the newest roster file ([absent through rotations](bug-absent-through-rotations.md)). A liar can hold up a very long chain of rosters for 550 leases ([a long chain](bug-long-chain.md)).
- A former member is dialled once a lease until its stream is trimmed ([silent rivals](bug-silent-rivals.md)). A node that has moved or joined dials a peer that falls silent ([all its peers had moved](bug-absent-through-rotations.md#all-its-peers-had-moved)).

**Clients, and memory**

- A memory limit below 256 MB is refused, where it was 64, and the default is 384 MB. The limit also caps the threads ([S4](bug-s4-clients-exhaust-memory.md)).
- A node takes at most 511 clients' connections ([S5](bug-s5-idle-connections.md)), and none whose hello names many authorities ([bloated hellos](bug-bloated-hellos.md)). A new `tls_client_ca` makes all connect again ([S11](bug-s11-reload.md)).
- Runs of `submit` with one key take turns ([L9](bug-l9-false-outcomes.md)), and texts, `--file` and `--lines` exclude each other ([L8](bug-l8-other-content.md)).
- Into a Unix socket, `tail --consumer` writes one batch at a time ([tail into a socket](bug-tail-into-a-socket.md)). After a kill it repeats a few seconds ([a tail that lags](bug-tail-that-lags.md)). During a recovery it needs a member's number ([answers too sure](bug-answers-too-sure.md)).
- Producers wait for `resubmit` ([L19](bug-l19-advice.md)), which needs every role ([an unchecked floor](bug-floor-unchecked.md)). After a lost disk the example ledger waits until its node knows where the streams begin ([tools that misled](bug-tools-that-misled.md)).

## Formats

The wire is at version 7, the disk at 5 and the roster at 4. Older ones are refused, and nothing converts them. A block has at most 16,384 batches. In the API a cursor's `mark` has become its `hash`.
The port for keys also takes [briefings](bug-absent-through-rotations.md), from anybody.

Later fixes kept those numbers, and only added:

| where | what | an earlier release, by its code |
| --- | --- | --- |
| disk | the optional records [`attempts`](bug-l1-old-disk.md), [`given-up`](bug-lower-floor.md#after-a-restart-and-a-retention) and [`producers`](bug-h16-junk-stays.md#a-void-producers-numbers) | ignores them |
| disk | a cut at offset 1, which [keeps the segments](bug-log-that-came-back.md) | takes it for a cut of all, and removes those that are not renamed yet |
| disk | the manifest lists [absent segments, and a jump as a cut](bug-passing-damage.md#two-more-ways-to-a-mixed-copy) | reads both; what it has jumped over itself is not cut afterwards |
| disk | [records of over 64 MiB](bug-large-checkpoints.md) | takes them for damaged |
| roster | [one id under two names](bug-h16-junk-stays.md#one-id-two-names) | refuses that roster, so upgrade first |
| roster | [a producer's id follows from its key](bug-h16-junk-stays.md#two-producers-no-longer-get-one-id), which adds two bytes to a batch | takes it |
| API | [`behind`](bug-losses-unseen.md) in `CompareCopies`, and [`only_these_streams`](bug-tools-that-misled.md) in `ListConsumers` | leaves them empty, so finish an upgrade before `close --trim` |

## Speed

A save takes three syncs in place of two ([L2](bug-l2-read-errors.md)), and delivery waits for the replica's sync ([L6](bug-l6-delivered-unsynced.md)).
A node that receives anything writes one more record a second ([the last resort](bug-no-floor-past-damage.md)).
Each disk has its own upkeep, which goes round a disk at rest every two seconds in place of one, so an idle node hands over no more jobs than before.

All runs are `tallyrun-lab run scenarios/NAME.toml`, with seed 1 unless it is said. None had a violation, and the lab was valid in all. Dots part the runs.

### In the end

`294ea39d` is the final code but for three small fixes of starts. In turn on a fresh machine of 32 cores, which made 346,000 to 442,000 signature checks a second. In the first round its host withheld one to three cores.

| scenario | commit | share | worst origin | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- | --- |
| `five-continents` | `88358b7` | 0.937 · 0.936 · 0.936 | 0.928 · 0.925 · 0.930 | 356 · 320 · 308 | 15.6 · 15.0 · 14.2 |
| | `294ea39d` | 0.937 · 0.937 · 0.935 | 0.930 · 0.929 · 0.925 | 348 · 311 · 323 | 17.1 · 16.4 · 16.9 |
| `true-rates` | `88358b7` | 0.71 · 0.73 · 0.71 | 0.67 · 0.69 · 0.66 | 410 · 441 · 398 | 15.1 · 16.0 · 16.7 |
| | `294ea39d` | 0.68 · 0.74 · 0.73 | 0.64 · 0.70 · 0.69 | **550 · 513 · 454** | 14.8 · 16.2 · 16.7 |

So the fixes cost `five-continents` an eighth more CPU, and nothing else. `true-rates` misses the fourth promise on that machine with either commit. Its share is the same, and its p99 was 56 to 140 ms worse in each round.

`294ea39d` on the development machine, idle, which made 430,000 to 585,000 checks a second. Its host was uneven: in most runs the lab itself was late for 0.2 to 0.4% of the packets, where that is usually 0.01 to 0.03%.

| scenario | share | worst origin | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- |
| `five-continents` | 0.936 | 0.924 | 331 | 14.9 |
| `true-rates` | 0.932 | 0.897 | **942** | 11.1 |
| [`two-large-relays`](bug-h17-idle-cores.md), seeds 1 to 5 | 0.950 · 0.954 · 0.957 · 0.957 · 0.957 | 0.932 · 0.937 · 0.943 · 0.941 · 0.944 | **610** · 422 · 344 · **665** · 449 | 9.0 · 8.4 · 9.1 · 8.6 · 8.8 |
| `thousand`, none refused | 0.991 | 0.00 | **802** | 24.9 |

Two round trips are 600 ms, so `true-rates` missed the promise in that run, and `two-large-relays` kept it in three of five.
`thousand` had a p99 of 486 ms at `88358b7`. At `343851b` it had refused 325 and 408 batches in two runs, with a p99 of 12 and 11 s, until [its syncs were made rarer](bug-thousand-syncs.md). It still leaves only three cores idle.

To tell the host's part from that of the fixes, `true-rates` was then run in turn with the final code, on that machine. Its host was still uneven, and withheld more from `88358b7` (0.7 · 1.3 · 1.8 cores) than from `d42f30a5` (0.4 · 0.2 · 0.4).

| commit | share | worst origin | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- |
| `88358b7` | 0.851 · 0.792 · 0.851 | 0.77 · 0.74 · 0.82 | **800 · 787 · 658** | 14.2 · 14.2 · 13.9 |
| `d42f30a5` | 0.938 · 0.875 · 0.948 | 0.89 · 0.86 · 0.92 | **679 · 964 · 704** | 14.6 · 15.3 · 14.2 |

Both missed the promise in all three, so these runs show no loss by the fixes. Nor do they show that the final code keeps it on a steady host, as `697c841` and `52e6ac1` did.

### After the later fixes

In turn on a fresh machine of 32 cores, at full length. It made 337,000 to 422,000 signature checks a second. During the first round of `88358b7` the host withheld up to four cores.

| scenario | commit | share | worst origin | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- | --- |
| `five-continents` | `88358b7` | 0.936 · 0.937 · 0.936 | 0.929 · 0.929 · 0.930 | 361 · 307 · 309 | 16.0 · 15.0 · 15.0 |
| | `41b550c` | 0.937 · 0.937 · 0.935 | 0.928 · 0.930 · 0.927 | 314 · 312 · 327 | 16.6 · 16.3 · 16.5 |
| `true-rates` | `88358b7` | 0.71 · 0.73 · 0.74 | 0.67 · 0.69 · 0.69 | 367 · 383 · 369 | 14.8 · 16.7 · 16.9 |
| | `41b550c` | 0.78 · 0.77 · 0.76 | 0.75 · 0.73 · 0.72 | **559** · 378 · 378 | 16.6 · 17.0 · 16.6 |

So `five-continents` takes about a tenth more CPU, and `true-rates` misses the fourth promise on that machine with either commit.
One run each of `697c841` on an idle machine that made 500,000 to 630,000 checks a second, as that of the published figures did:

| scenario | share | worst origin | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- |
| `five-continents` | 0.937 | 0.927 | 311 | 13.6 |
| `true-rates` | 0.955 | 0.940 | 305 | 10.0 |
| [`two-large-relays`](bug-h17-idle-cores.md) | 0.958 | 0.912 | 345 | 7.8 |
| `thousand`, none refused | 0.996 | 0.42 | 519 | 24.2 |

One run each of `52e6ac1`, after a further hundred commits of fixes, on that machine. Its host took 3.5 cores away during the first, and 1.1 during the second.

| scenario | share | worst origin | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- |
| `five-continents` | 0.937 | 0.931 | **358** | 17.2 |
| `true-rates` | 0.954 | 0.938 | **411** | 12.8 |
| `two-large-relays` | 0.958 | 0.944 | 340 | 10.0 |
| `thousand`, none refused | 0.994 | 0.41 | **2,398** | 25.6 |

The shares are the same, but three runs were later, and all took more CPU. `thousand` left under two cores idle. We have not separated the host's part from that of the fixes.

### After the first fixes

In turn on a fresh machine of 32 cores, with `--warmup 12 --measure 15`:

| scenario | commit | share | worst origin | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- | --- |
| `five-continents` | `88358b7` | 0.937 · 0.937 · 0.938 | 0.920 · 0.920 · 0.922 | 314 · 305 · 305 | 16.9 · 14.9 · 15.6 |
| | `da98cb2` | 0.937 · 0.937 · 0.935 | 0.920 · 0.926 · 0.920 | 314 · 309 · 360 | 17.0 · 16.0 · 17.5 |
| `true-rates` | `88358b7` | 0.68 · 0.72 · 0.73 | 0.63 · 0.68 · 0.68 | 391 · 368 · 368 | 15.5 · 15.9 · 16.7 |
| | `da98cb2` | 0.77 · 0.75 · 0.63 | 0.71 · 0.70 · 0.59 | 405 · **824** · 587 | 16.1 · 15.9 · 15.4 |

At full length on another idle machine of 32 cores. It made 337,000 to 362,000 signature checks a second, where that of [the published figures](earlier-benchmarks.md#before-votes) made over 500,000.

| scenario | commit | share | worst origin | p99, ms | nodes' cores |
| --- | --- | --- | --- | --- | --- |
| `five-continents` | `2229f9b` | 0.936 | 0.928 | 336 | 16.7 |
| `true-rates` | `88358b7` | 0.868 | 0.836 | 633 | 16.0 |
| | `2229f9b` | 0.897 · 0.854 | 0.871 · 0.801 | 531 · **835** | 15.1 · 15.2 |
| `thousand`, none refused | `88358b7` | 0.995 | 0.42 | 1,793 | 22.1 |
| | `2229f9b` | 0.989 | **0.00** | **2,541** | 25.0 |

`five-continents` keeps the fourth promise. `true-rates` misses it on both machines, before the fixes and after; its share has not changed beyond the noise, but its p99 was worse in four runs of five.
`thousand` does not collapse. In its one run it took three cores more, which left two idle, and was later; one origin had nothing counted. We have not looked for the causes.

## The fault simulator

Under the stricter oracle, `2229f9b` passed 9,998 of the seeds 27010001 to 27020000. Both failures were traced later.

| seed | rule | what the trace shows |
| --- | --- | --- |
| 27010120 | a cursor is kept | A consumer is unknown, after both of two members were rewound. [The oracle was at fault](fault-simulator.md#sweeps-after-311cbd6). |
| 27010659 | only synced batches delivered | A member that forges blocks delivers a batch that only it has synced. That was [a bug, and is mended](bug-found-by-new-seeds.md). |

## From 02578b0a to 578fd509

`tallyrun-lab run scenarios/five-continents.toml --warmup 10 --measure 12`, alternately, on 32 cores of an AMD EPYC. All runs were valid, with no violation. The host withheld cores in the first pair.

| | 02578b0a | 578fd509 |
| --- | --- | --- |
| core-seconds for a GB | 17.60, 19.37, 17.82 | 19.73, 17.56, 18.72 |
| goodput, MB/s | 12.36, 12.79, 12.75 | 12.59, 12.77, 12.77 |
| p99, ms | 630, 511, 501 | 620, 515, 508 |

The median of the first row rose by 5%, which is within the spread. Runs this short give a p99 that cannot be compared with the benchmarks.

## From a230ca99 to acb58d09

By the same method. All runs were valid, with no violation. These fixes include [storing each commit before it is published](bug-b33-commit-published-unstored.md).

| | a230ca99 | acb58d09 |
| --- | --- | --- |
| core-seconds for a GB | 19.8, 20.8, 18.2 | 21.4, 20.9, 20.3 |
| goodput, MB/s | 12.77, 12.77, 12.73 | 12.76, 12.79, 12.80 |
| p99, ms | 500, 508, 505 | 511, 508, 514 |

## From 00946449 to b5f7ec21

By the same method. All runs were valid, with no violation.

| | 00946449 | b5f7ec21 |
| --- | --- | --- |
| core-seconds for a GB | 20.6, 21.1, 20.4 | 20.2, 18.3, 19.7 |
| goodput, MB/s | 12.79, 12.78, 12.78 | 12.78, 12.71, 12.74 |
| p50, ms | 435, 435, 437 | 437, 454, 449 |
| p99, ms | 508, 506, 513 | 516, 545, 534 |

Each later run was slower than each earlier one. We did not find which fix costs that; [those for late hosts](bug-b2-one-site-saved-little.md) changed the multicast. The lower CPU is no gain: the machine itself was 6 to 15% faster in those runs.
