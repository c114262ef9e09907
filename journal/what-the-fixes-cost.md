# What the fixes cost

[Each bug's entry](README.md#bugs) has its own price. This is their sum so far, against `88358b7`.

## Availability

- After a loss of power, or on a copied disk, a node saves only once every member has answered or is waived ([L1](bug-l1-old-disk.md)).
- After a planned stop and a reboot, a node of a network of odd size needs one peer more than a majority, or a waiver. P18 promised that a majority would do ([L1](bug-l1-old-disk.md)).
- A recovery waits for every member's countersignature, or a waiver ([S7](bug-s7-void-blocks.md)).
- Beside a dead member, a node is healthy up to a lease later, though it saves as soon ([healthy too soon](bug-healthy-too-soon.md)).
- A memory limit below 256 MB is refused, where it was 64, and the default is 384 MB. The limit also caps the threads ([S4](bug-s4-clients-exhaust-memory.md)).
- A large block may wait at its origin, on one disk, for its turn ([H5](bug-h5-large-batches.md)).
- Trimming pauses after any start, and while two members cannot hear each other ([L12](bug-l12-consumer-skips.md)).
- After a loss of power, a node doubts its named cursors if too many peers have lost their disks meanwhile: among three, one ([new seeds](bug-found-by-new-seeds.md)).
- `finish-rotation` needs a majority in reach ([H1](bug-h1-rotation-lock-out.md)), and `roster apply` a disk that takes the roster ([confirmed early](bug-roster-confirmed-early.md)).
- On a slow disk a stop can take 20 seconds more ([a stop on a slow disk](bug-stop-on-a-slow-disk.md)).
- An origin refuses once a majority has ceased to store its stream ([L4](bug-l4-receipts-without-replicas.md)).
- After a lost disk, trimming may wait for an operator to remove `(lost)` ([L10](bug-l10-partial-commit.md), [L11](bug-l11-forgotten-consumers.md)).
- A node takes at most 511 clients' connections ([S5](bug-s5-idle-connections.md)), and runs of `submit` with one key take turns ([L9](bug-l9-false-outcomes.md)).

## Formats

The wire is at version 7, the disk at 5 and the roster at 4. Older ones are refused, and nothing converts them. A block has at most 16,384 batches. In the API a cursor's `mark` has become its `hash`.
The port for keys also takes [briefings](bug-absent-through-rotations.md), from anybody.

## Speed

A save takes three syncs in place of two ([L2](bug-l2-read-errors.md)), and delivery waits for the replica's sync ([L6](bug-l6-delivered-unsynced.md)).
A node that receives anything writes one more record a second ([the last resort](bug-no-floor-past-damage.md)).
Each disk has its own upkeep, which goes round a disk at rest every two seconds in place of one, so an idle node hands over no more jobs than before.

All runs are `tallyrun-lab run scenarios/NAME.toml` with seed 1. None had a violation, and the lab was valid in all. Dots part the runs.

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

At full length on another idle machine of 32 cores. It made 337,000 to 362,000 signature checks a second, where that of [the published figures](../docs/benchmarks.md#the-latest-figures) made over 500,000.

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
