# Failover to a second node

## The problem

A member that lost its site needed the governors to move it. And when the old node booted after such a move, it stopped its successor for 30 s, and nobody named the cause.
The code shows why. A peer sealed with its newest session, whichever node that was with, and sent it along its old route. Each node also took the other's epoch for a forgotten start of its own, and outbid it.

## The choices

Only the chosen options were built. The others failed on paper, so they have no figures.

| question | options | chosen, and why |
| --- | --- | --- |
| Who decides between two nodes? | The voters, when they promise an epoch, as designed. Or each peer, in the key exchange. | The key exchange. Above the transport a member has one name, so two nodes would spoil each other's heartbeats and relaying even if no promise were given. |
| How does the roster name a second site? | A new field. Or any of the member's addresses. | Any address, so no format changes. The price is that a host with two lines looks like two sites. |
| What tells a restart from another node? | The source address; a random number for each run; host name and interfaces; or boot, network namespace and listening address. | The last, which no two live processes share. A host dials from several addresses, a random number would make each restart wait a lease, and a replicated virtual machine keeps its name. |
| Must a reboot then wait a lease, 114 s among a thousand? | Yes. Or not at a member's only address. | Not there. That also lets a node take over at once after a move. |
| When does a node yield? | When a weak quorum turns it away. Or when as many do as welcome it. | The second. Among four with one dead, each node can hold one peer, and neither would yield. One liar can now delay a start by a key exchange. |
| When does it stay down for good? | When it sees a later epoch of its own, as designed. Or when most voters turn it away after it has saved. | The second. One voter that has just restarted may promise a standby an epoch, and that must not stop a healthy node. |
| Does a waiting node take over by itself? | No, it gives up. Or yes. | Yes, since that needs no operator. It caused the first wrong guess below. |

## Wrong guesses

The outside check found the first three on real processes. The first design is `8edb5061`, the second `4dc1f0cb`.

| we thought | but | so |
| --- | --- | --- |
| Failover is an ordinary start, so no rule of safety changes. | Three of four members had a standby, and their first nodes were killed. The standbys and the fourth were "every voter", and replaced about 50 committed batches a stream. A mere partition made two networks. | Hearing every voter proves nothing beside spare disks. A standby also waits for v − q + 1 intact voters, or it would hold the place of the node whose disk is needed. |
| A spare disk is an empty one, or one known to be old. | A copy has no mark, just like a rebooted disk. Three copies lost committed batches in the same way. | Any disk that is not intact may be a spare, if its member has several addresses. So that one such member costs a mass reboot no operator, they count only once they and the lost disks are a quorum. |
| A node without a lease can do no harm. | A first node that woke from a pause gave a named consumer its old position. | With several addresses, that needs a lease. |
| The first node's return collides with the second's epoch, and so exposes its old disk. | Each start raises its epoch, so after a few nothing collides, and its mark still fits. | A node that most voters turn away takes its disk for old. |

[`catch_up.pml`](../model/catch_up.pml) has two spares among three voters: 87,427 states, and without the rule a violation within 4,061.
In the fault simulator, a planted node that goes on trusting its mark loses a committed block in 7 of the seeds 1 to 2,000.

## In the lab

One run of [`failover`](../scenarios/failover.toml) at `845bc4d3` on the development machine. It was cut to 6 + 30 s, with the death at 3 s, the return 20 s later, and nobody else away.

| after the first's death | |
| --- | --- |
| the second starts, on an empty disk | 1.0 s |
| the lease is over, which is the roofline | about 6.2 s |
| most voters have welcomed it | 6.9 s |
| it has keys, has fetched its stream, and writes its epoch block | 7.9 s |
| it saves steadily; the aim is 15 s | **8.3 s** |

The bystanders' share was 0.999 and their p99 389 ms, with no violation. The first stood by 0.2 s after its return. No batch was refused from then on, and the second kept its epoch.

## What is left

- A first node that restarts several times while no voter can tell it of the second still trusts its mark. It is a faulty voter until it has caught up. [A later check](breaking-failover-and-freezes.md) lost batches that way, and made such a mark count for less.
- A standby fetches nothing, so the second site's readers wait for the whole retention to be fetched.
- A failover waits a lease even after a planned stop, and a lease is nearly two minutes among a thousand.
- If a quorum of the voters has several addresses, a mass reboot needs `declare-current`.
