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

## What is left

If so many first nodes are lost that the rest are no quorum, the survivors see just what one side of a split sees. A side with most of the first nodes could safely go on, but catching up has no such rule. So the second nodes wait for the governors, and status says for how many voters: `KnownIssueOfALostSite.…`.

Those outdated answers still count, and only the second nodes' waiting keeps them from doing harm. A second node that takes its own disk for intact does not wait.
