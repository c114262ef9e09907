# B186: a node dropped and refetched a fork's losing side without end

**Found by** outside tests of 0.6.0, as a seed, and then by the manual's drill of a fork, which hung 6 times in 30.

**How it showed.** A new or wiped node logged again and again that batches "were never committed", and never became ready. For a while [health excused such a stream](bug-b152-what-a-node-owes.md#a-newcomer-beside-two-committed-histories), so the node said `serving` without its last commits.

**Cause.** The multicast asks the nearest member first, and turns to others only after a block was rejected. The losing side is validly signed, so it was taken, refuted by the voters, dropped, and fetched from the same member.
Two kinds of member keep that side for good: the origin, whose log is evidence, and one that has committed it, beyond the fault bound.

| option | |
| --- | --- |
| Those two supply nothing | The origin's log may be the only copy of the side that the governors choose. And a liar would supply it anyway. |
| **A block that a weak quorum has refuted is rejected from then on** | Taken. The multicast then asks one member after another, as for any false block. |

The node remembers one block of each stream, in memory, until the next roster, since the governors may close the stream on that side. The excuse in `Health::is_behind` is gone.

**Tests.** `AStreamWithTwoCommittedHistories.…`, and the drill in `docs/operations.md`. With its files in memory it passed 30 runs in 30. Two earlier series had 15 failures in 55 runs, while other programs stalled the disk: 14 at a command for a consumer before the fork, and one at the time limit of the whole page.

**Cost.** The member that supplied the refuted block is avoided for that stream for a while.

**What is left.** A hostile origin that signs a new rival each time, and is the nearest member, can keep a node at it until the governors remove it. We have only read that.
