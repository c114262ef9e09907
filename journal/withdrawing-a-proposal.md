# Withdrawing a proposal

## The problem

A stuck proposal was replaced as a conflict is settled: the recovery quorum signed a higher version. A node honours that only if it keeps the loser's
removals, so that no stale copy can undo one. At `c2b03ca` this went wrong in two ways.

- One governor signed a member's removal, and all three replaced it. Later a second added a signature to the old file. Now it was a valid roster with a removal,
  which nothing could overrule without keeping it. The conflict ended only when the member was removed.
- Two governors of three who had signed different proposals could not agree on either without the third, because the recovery quorum is three.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| The higher version always wins, as in Paxos. | Governors who replace a proposal from a stale file would silently undo a revocation that is in force, and that they never saw. |
| Proposals expire. | A node that was away cannot tell when a roster was completed. |
| **A replacement names what it voids, by digest.** | |

The rule has three parts.

1. A node that has the replacement ignores the named proposals for good. That takes nothing from anybody, so an ordinary quorum may sign it.
2. A governor signs a second successor of a roster only if it names the first. Two quorums share a governor, so of two complete successors one names the other.
3. A node that was given the void roster first leaves it only for the recovery quorum, as in any conflict, but the void roster's removals need not be kept.

A first draft let the ordinary quorum move such a node too. But a node cannot tell a revived proposal from one that was properly in force. A quorum could then have named the latest roster,
in which a member had replaced a stolen key, and so given the thief the member's name without the member's signature. As it is, a revived proposal costs at worst an alarm at the nodes that
had not yet heard of its replacement, and one `roster overrule`. The recovery quorum can take back the latest roster by naming it. It could already do anything, though not unseen.
