# Breaking failover, committed rosters and freezes

## The problem

These three had passed random kills, splits and wipes. A check by somebody who wrote none of them looked for what chance rarely draws.
It read the code for holes, and then played each as a story on real processes, with 1 to 10 members and retentions from 1 s.

## Failover lost committed batches

All four stories have four members. A second node votes in its member's name. But the first node went on vouching for its disk, unless a voter told it of the second.

| story | disks lost | before | now |
| --- | --- | --- | --- |
| The second commits while one voter is away. Its operator fails back as the manual said, while one witness is down and the other wiped. | 1 | Another batch took the committed one's place, and the stream halted. | It waits for the witness. |
| Two members fail back together, while their one witness is down. | 0 | The same, with every running node `serving`. | The same. |
| As the first story, but the first node was only paused. | 1 | As there. | The same. |
| Every member has a standby, and the network splits in halves, each with the other's standbys. | 0 | Both halves committed, and stayed apart after the heal, with no alarm. 1,526 reads differed, and 134 met a payment at a second place. | Neither commits. |

Three rules mend that, in `afffea1d` and `34870012`. None touches a network whose members have one address each.

| rule | what it gained by itself |
| --- | --- |
| Such a voter that is only intact counts so only among a whole quorum of intact voters. | The first two stories. |
| Such a node that has lost its lease is only intact, and catches up again. | The third. The halves still both committed. |
| Beside a spare that is not intact, those voters also count against hearing "every voter". | The fourth. Each half hears all four names. |

Why that is enough for a split: a side with n first nodes needs q − n second nodes of the other side's members. That side then has at most v − q voters that are beyond doubt, one too few.

The rejected option was to distrust every mark of such a member, as after a reboot. It was not built, since each joint restart would need operators.

Our wrong guess was that the second rule would stop the halves. Its simulated test passed, but has only one second node. Only the run on processes showed the third rule to be needed.

The price is paid while a quorum is out of touch. Among four such members with one dead, a second cannot fail over, and one reboot of over a lease needs `declare-current`. Both look just like one half of a split.

## Smaller findings

| what happened | outcome |
| --- | --- |
| A replaced node answered `Await` and `Certify` of its successor's committed batch with NOT_FOUND, and `Describe` with old numbers. | It answers UNAVAILABLE. |
| For as long as a wiped node ran, a reader of new batches began at its uncommitted tip. It skipped batches, and a new consumer could not resume by name. | Mended in `1b4bd552`. |
| A last resort during a handover reported success, and nothing committed afterwards. | Mended, and played again. |
| After a last resort, the voters ended a stream below what a remaining member had read. Its advice to close the stream again could not be followed, and it gave no more cuts. | The recovery quorum can move that end on. Until then it gives no cuts. |
| A withdrawn roster, in a file of release 0.1, took effect at a node with an empty disk. | A limit. It raises an alarm. |
| At a standby, `roster fetch` called an old roster up to date, and `doctor` objected to its port. | Mended. |
| `roster close --trim` no longer objects beside a conflict of rosters. | The guard is back. |
| A standby lists its disk's old consumers, or none. With a retired key, it never takes over, and does not say why. | It lists [none that it cannot vouch for](bug-early-answers.md), and [says why](bug-standbys-answers.md). |

## What held

- Archives and stopped stores verified across a revocation, a removal and four retirements.
- Streams thawed that were empty, wholly trimmed, ended in an epoch block, or had a dead origin.
- An absent member got all from the keepers across the three kinds of freeze. So did wiped members of two and three.
- The upgrades from `a2d779ac` and `659fd0a6` kept revoked and removed members' batches. The first also kept a consumer through two lost disks.
- Through a failover, two revocations, a retirement and an expulsion under load, a reader, an absent member and an archive each had the same 257 committed batches.

Parity was not tried: loopback loses nothing, and the kernel had no `netem`.

## A second reading of the replaced tests

Most deleted tests went with what they tested: overruling, void rosters, ratifying and disputes. Many successors ask more, such as that all commit where a report sufficed. These ask less.

| test | what is no longer asked | verdict |
| --- | --- | --- |
| Naming a block beside a conflict | That `close --trim` is refused. The guard went too, though a last resort can still split a network. | Not accepted; both are back. |
| Retrieval: a named end | That nothing is stored which does not lead there, and that its hash excuses no invalid block. The governors can still name an end. | A gap. |
| Retrieval: damage | That an expelled member supplies what only it still has. | By design, and a loss. |
| Governance, and the audit's promise 50 | That a conflict shows in the log and the `status` command of real nodes. One simulated test reads the flag. | A gap. |
| Rivals that remove each other and trim | That silence was expected to fail. Two last resorts can still cause it, and no test shows that. | A gap. |
| Foreign floors | That a rival's floor makes no batch held. Only a split can bring one now. | Accepted. |
| The oracle's "a revocation binds" | Any bound in time, or anything of a block sealed before that node knew the boundary. Commits are judged more strictly. | Accepted. Only single tests guard a late node's tentative readers. |
| The oracle's "no doubt without evidence" | Anything more of an origin that has once saved beyond a boundary. | Wider than needed. |
| Revocation with a voter away | They use a majority as their quorum. At the default, that stream stays frozen. | Accepted; a new test has that case. |
| A stolen key | That a stream is closed while a second member is silent. | Accepted. |
| A moved member, and rotations with most nodes down | They sign in the voters' place, which no operator can. | Accepted, as a documented break. |

## What is left

- After the halves have met again, each first node keeps talking with the other half's second nodes, so nothing commits. Stopping those and restarting the first nodes was not enough in four runs of four; `declare-current` then helped in one.
  A last resort that lists one address for each member ended it in both runs that tried, with nothing lost. Such a second node [now stays standing by](bug-standbys-across-a-split.md).
- The model has none of the three rules, and the fault simulator's members have one address each.
