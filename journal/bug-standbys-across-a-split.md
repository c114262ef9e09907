# Standbys took over in both halves of a split

**Found by** [an outside test of failover](breaking-failover-and-freezes.md).

**How it showed.** Four members had a standby each, and the network split in halves, each with the other's standbys. After the heal, the second nodes stayed `recovering`, the first ones `stalled`, and nothing committed.

**Cause.** A second node went on once v − q + 1 intact voters welcomed it. To become current it needs more, if those have several addresses and have lost their leases. So it took its member's place at two voters, and could never fill it.

**Fix.** A voter's greeting now says whether its member may have run elsewhere. A second node stands by until those who welcome it could make it current. So the first nodes keep their places, and go on after the heal.

**Test.** `SecondNode.StandsByInOneHalfOfANetworkSoThatTheFirstGoesOnAfterTheHeal`.

**Cost.** One more value of a greeting's posture. And some failovers that used to succeed now wait, as a tester of this fix found: two first nodes lost of five, or one of seven beside two absent members, with four standbys each.

## Why those failovers do not come back

They rested on a fault. The survivors lose their leases at different moments. The first asks the others while they still call themselves current, and keeps those answers. Once second nodes fill the quorum, it is current, and the rest follow.
From eight voters on, both halves of a split can do that. We played it on processes, among eight and ten members.

| build | runs | both halves committed | one did | neither |
| --- | --- | --- | --- | --- |
| before this fix | 5 | 1 | 3 | 1 |
| with it | 5 | 0 | 0 | 5 |

So the fix also keeps ledgers from differing.

## Both halves still committed

We had read from the code that outdated answers could do harm from eight voters on. `TwoSites.…` gives each member two engines, and was worse than that. Each half committed another batch as number 1, and nobody had declared anything.

| the second nodes | 4 voters | 8 voters |
| --- | --- | --- |
| Some have served before, and kept their marks. | both commit | neither, nor after the heal |
| Those have also restarted eight times, unheard. | both commit | both commit |
| All are empty, but the first nodes' leases still run. | both commit | both commit |

There were two causes. A voter with several addresses counted in full while it called itself current, and only a clock ended that. And a replaced disk could outbid its successor just by starting often enough, so that no voter exposed it.

**The rule.** Two nodes of one voter never both count. A crash vector already cancels the words of the lower epoch. It now has what it needs for that.

| part | what it gains by itself |
| --- | --- |
| A voter with several addresses counts as intact only among a whole quorum of intact voters, current or not. Two such quorums share a sound voter, so the later takeover hears of the earlier. | The third row. The model breaks without it. |
| A disk that is not intact begins a new *era* of 2^20 epochs, and an intact one stays in its own. So a replaced disk always has the lower epoch. | The second row. The model breaks without it. |
| A node that is shown a later start of its own stands by, as if it had begun on an old disk. | It does not outbid the node in service, so that one goes on after the heal. |

[`failover.pml`](../model/failover.pml) has no lease, and checks up to 694,716 states. It leaves out failing back, which the tests have.

**A wrong guess.** We first let a second node go on once a quorum greeted it as intact. Replaced disks do that until they are exposed. Empty second nodes then took their members' places, and nothing committed after the heal. They now wait until that quorum is current.

| also considered | why not |
| --- | --- |
| Let a majority of intact voters make a node current. That would also save some lost sites. | Two majorities may share only a liar. The model finds that among five. |
| Let an answer lapse with its voter's lease. | Safety would rest on clocks, and the first two rows need no outdated answer. |

**Cost.** A voter with several addresses that replaces its disk within one lease no longer slips through while a quorum is missing. That member's `incarnation` jumps to the next multiple of 1,048,576 after a reboot or failover.
If it is down while one of its keys is retired, its next start counts as a reboot. A backup from earlier in the same era no longer collides with a promise, so it looks like a reboot, as one of the last epoch always did. No format changes.

## What is left

If so many first nodes are lost that the rest are no quorum, the survivors see just what one side of a split sees. So the second nodes wait for the governors, and status says for how many voters: `KnownIssueOfALostSite.…`.
