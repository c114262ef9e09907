# Giving way to a standby

## The problem

Peers gave a member's place to its second node after a lease of silence, and for no other reason. So a node whose disk was dead kept the place for good, since its heartbeats need no disk.
And one that stopped for an upgrade of ten seconds lost it, with its consumers' positions. Scripts on real nodes showed both on 0.4.0.

## The choices

Only the chosen options were built.

| question | options | chosen, and why |
| --- | --- | --- |
| How does an unfit node give way? | Exit. Or let its peers hand the place over at once. Or fall silent. | Silence. To the others it is a crash, so [the rule against two nodes that both count](bug-standbys-across-a-split.md) stays as it is. Handing over at once would save a lease, but a node with a full disk still renews its own, and would answer beside its successor. After an exit, systemd restarts it. |
| When? | Whenever the disk is unfit. Or only if a standby waits. | Only then: without one, a full node still votes and serves its ledger. Each voter's note says whether it has lately turned a second node away, and a quorum of them must say so. |
| For how long? | For good. Or two leases. | Two leases, since the standby may die meanwhile. The node tries again after four, and each time twice as many. Once the standby has the place, the node is `replaced`. |
| Any full disk? | Yes. Or only if other programs have taken an eighth of it since the start. | The second. An absent member fills all logs at once. Each standby would fetch the same log, fill up while `recovering`, and never vote. |
| How is a restart told from a switch of sites? | A command before the restart. Or SIGTERM reserves the place, and another signal does not. | The signals, so that the manual's steps and the package's restart are right as they are. The reservation lasts 30 s, and does not bind a node at the same address, which may have rebooted. |

## On real nodes

Four members on one busy machine, each in its own network namespace, with the first node on a loop device. One run each; an earlier build took 6 to 12 s.

| the first node | 0.4.0 | now |
| --- | --- | --- |
| ext4 is shut down | nothing commits in 25 s | the standby commits after 7 s |
| is frozen | the same | 10 s |
| is filled by another program | the same | 9 s |
| stops, and starts 10 s later | it stays `standby` | it serves again |

The roofline is a lease of silence and a start, about 8 s. A hang or a full disk must first have lasted for two thirds of a lease.

## What is left

- A node does not give way if only the replicas' own disk is full or hangs ([we tried that](bug-b211-failed-replicas.md#a-fix-that-we-undid)), or if it was started on a disk that was already filled.
- The fault simulator's second nodes neither knock nor wait for a restart. The engine's tests cover both.
