# Revocation by position

## The problem

A revocation bound three leases after a node had heard of it. No block shows when it was signed, so a node that came later could not tell a genuine old block from a thief's.
It asked voters to *vouch*, each voter kept a record of the blocks for which it might not, and the governors *ratified* what too few could vouch for. Two known issues remained.

Retired keys and removed members did have a position, but the governors named it, from one node's copy. They could name it too early, or on another history. That took `DISPUTED`,
two detectors, repeated retirements, and a way to fetch a stream's end from the expelled member itself.

## The rule

The roster freezes the stream. The voters commit a **boundary** in the roster log. The withdrawn key counts up to there, and not beyond. [The manual](../docs/custody.md#revocations-and-removals) has the steps.
The design called it a cut, but the API uses that word.

It is simpler than [the rule that we had modelled](modelling-freezes.md) in two ways.

| | as designed | as built | why |
| --- | --- | --- | --- |
| evidence | each voter signs its tip, and the cut covers a quorum of those | a voter agrees only to a block that it holds, and beyond which it has not voted | "Covers" lets a liar propose a block that nobody has. The vote on the boundary is signed anyway, so no message was added |
| effect | the cut is committed, and the origin opens an epoch | the boundary commits nothing, and votes go on | An origin that has lost its disk may hold a valid epoch proof that orphans the named block. Voters that drop it lose the only copies of a committed cut. Voters that keep it can deadlock with those that have taken the new epoch |

So the rules for commits, epochs and orphans are unchanged, and a later epoch needs no rule of its own. An honest origin goes on in its epoch, and refuses no other producer's batch.
A removed member's proofs have never counted, so its boundary is never dropped, and is its stream's end.

## Options that lost, on paper

| option | why not |
| --- | --- |
| No agreement at all: voters vote only for blocks that name the new roster, so the origin's first such block is the boundary | A stolen node can append revoked batches a year later, and then that block |
| Any quorum's signatures are a boundary, and the highest counts | A voter outside the quorum may have voted for a block beyond it. It can neither drop that safely nor have it accepted, so a start needs the same voters again |
| Take any block below the boundary, since a false one cannot commit | It would delete 400 more lines. But once a wiped node has stored a thief's block, it rejects the true next one, and blames its honest suppliers |
| Prove old blocks only by their hashes, backwards from the boundary | That reads a megabyte in each round trip before the first block is taken. So a weak quorum that holds a block still lets it pass. That needs no record and no clock, since no answer rests on it |

## The model

[`freeze.pml`](../model/freeze.pml) now has this rule. It is safe among three voters with a second epoch (2.5 million states), beside a liar (17,514) and with a lost disk (58,782). Seven broken rules are each found.
One is new: a roster is in force only where its commit is known, so a voter agrees only once a quorum has it. Otherwise it can lose its disk, catch up from voters that lack the roster, and vote again.

## Wrong guesses

- **Being current is enough to agree.** A test dropped a batch that two of three voters held. One had agreed during a handover, before it had the old voters' blocks, and that vote still counted once the handover had ended.
  With other voters it could have cut off a commit. A voter now agrees only once it has taken that stream over. The model has no handovers, and missed it.
- **Tentative readers should get nothing new of a frozen stream.** What comes early in a freeze is committed anyway. And in the fault simulator, newcomers read nothing of a stream that damage kept frozen.
  The hold now begins after two leases, at a node that has caught up.
- **The voters' end is final.** After a last resort, those who were left ended a stream below what an absent member had read as committed. The recovery quorum can now move the end on, to what a member has committed.

## What got worse

- A revocation needs a quorum twice. While none is up, a thief's blocks are stored, and a later boundary takes them in.
- That stream's commits pause until the boundary is committed.
- An origin that is cut off for over two leases has the revoked producer's last batches set aside, where the governors could ratify them. It also catches up as if its disk were old, since only such a start can cut a log.
- What only an expelled member holds can no longer be delivered, nor can damage be mended from it.
- If no quorum holds one history, as when a needed voter's last block is damaged or disks are full, the stream stays frozen until the recovery quorum ends it. So "split by epochs", "a dead member's damage" and "damage across an end" stay known issues.
- The upgrade freezes each stream that has an old revocation once. A stolen node that has never named the revoking roster can use those seconds, so remove such a member first.

As before, an origin saves again an orphan that a retired key has signed below its boundary. With that key and a producer's present one, a member can thus still have batches saved.
