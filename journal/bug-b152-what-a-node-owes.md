# B152 to B155, B230: a node said that it was current, and was not

**Found by** outside tests of 0.6.0.

**How it showed.** An operator replaced the members' disks in turn, and waited for `status --wait` each time, as the manual says. Each node said `serving` within a second.

| | what was lost, or said |
| --- | --- |
| B152 | A former member's committed batches, once `close --trim` was signed and long before it was due. |
| B153 | A forked stream's committed batches. |
| B154 | All cuts of the order. |
| B155 | A node with a damaged own log, or a failed disk of replicas, said `serving`. `verify` called a store intact whose pages of cuts were destroyed. |
| B230 | A node that had part of a stream with an order to erase left it out of `GetCut`. |

**Cause.** Health asked what readers should wait for, and left out whatever had its own way of telling them. The operator asks something else: whether this disk counts as a copy.

**Fix.** `Health` has one list of what a node owes, and [the manual](../docs/monitoring.md#health) has the same.

- A closed stream is owed until the node has *taken* the order to erase it, which is when nobody needs it.
- A forked stream is owed as far as a weak quorum has committed it: see [B170](bug-b170-a-fork-ends-only-commits.md). Until the voters have answered, the node counts as behind only if their tips say so too. So a fork takes no healthy node out of service.
- `CutDebt` says whether cuts are owed: up to the voters' last at the node's start, and every page before that which a reader could use.
- A cut names the node's commit point of such a stream until it has taken the order.
- `verify` checks each page against the one after it, and that none is missing above what is trimmed. Its first version took an order to erase for a trim, as a tester of the fix found.

**What nobody has.** Pages are lost for good after `resume-order`, and a node must not then be unhealthy for a retention. A time-out cannot tell that from a slow link, and a peer without a page did not answer at all.
So `CutReply` has a new field, `lacks_page`, and cuts are no longer owed once every member that is not suspended has denied having them. A member that is away, or runs 0.6.0, denies nothing.

**Tests.** `DisksInTurn.…`, `CutsInTurn.…`, `Health.…`.

**Cost.** With the order, each start asks every voter one more question. An earlier `tallyrun status --wait` does not wait for cuts, though `/readyz` does.

**What is left.** A running node checks one page a second, after its start and then hourly, and fetches a damaged one again. As with blocks, it is healthy until it has found the damage. A copy that has committed another history than the stream's, beyond the fault bound, raises an alarm and is not owed.
B230 also had a `Seek` that answered too early. The stream now counts as moving while it is fetched. In simulated time, a wiped node that got one datagram of it a second gave no early answer in a minute. One that got none did after 17 s, when it had told readers `INCOMPLETE`: as for any stream that nobody supplies, `Seek` then names the end of its copy.

## A newcomer beside two committed histories

The manual's drill of a fork failed now and then after this fix. It goes beyond the fault bound, so two histories have committed. A newcomer that fetches the minority's drops it, and fetches it again without end (B186). Since a forked stream is now owed, that node never became ready.

An expelled member's forked stream is therefore not owed while it has no end, once the node has had to give up blocks of it. Only the governors can choose a side then. With that the drill passed 40 runs in 40.
A node in that state was `serving` without the stream's last commits. [The loop was then mended](bug-b186-refetching-a-fork.md), and the excuse taken back.
