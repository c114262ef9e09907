# S2: a fork under a retired key

**Found by** the outside review of 88358b7.

## How it showed

A member had its old key retired, and then signed two histories with it, below the height at which it was retired. Two ledgers read different payments
under one sequence, and no node reported it. Two relatives were confirmed. A thief of such a key made a recovering origin drop its log, with one seal.
And a ratification let pass whatever the member signed up to its height.

## The cause

The roster named a height, and any number of histories have that height. A retired key had to prove no fork, or a thief could halt a stream; but it still
proved blocks.

## The fix

The roster names a block by its hash, both in retiring and in ratifying. A signature by a retired key proves nothing by itself.

- **Taking.** Such a block is barred like a revoked producer's, in `revocations`. It passes if it leads to the named block, if a block under a present
  key is built on it, or if a weak quorum has it.
- **Tracing.** A hash proves backwards, and streams are taken forwards. If the named block is further off than the blocks that can wait in memory, and
  too few voters can vouch, `lineages` reads ahead to it without storing anything. So one copy is still enough to heal a stream.
- **Comparing.** A fork may be older than the retirement. So a contradicting seal under a retired key is no longer ignored. In `dissent`, one peer's raises an
  alarm, and has all voters asked. It halts the stream, or makes an old disk yield, once the roster, the origin or a weak quorum stands behind that block.

Storing such blocks at once and only hiding them from readers was simpler, and was not built: a thief could have spoiled the copy of any node that lags.

A review found two ways round that. The member with the longer side of a fork was never shown a seal, and went on serving it while the others logged an
alarm: now whoever is asked about a block that it does not share asks back. And a member that had taken blocks beyond the point of the retirement contradicted
nobody, so nothing was said at all: now members also ask for the block after their last, and both sides log it.

That left forks of which under a weak quorum holds either side: the members logged them, but their readers got no fault. Halting there is no answer. Take a run in which
an honest member holds another history under the retired key, and one in which a hostile member has stolen that key and signs the same seal afterwards. A node sees the
same messages in both, and in the second it must not halt (P41, P46).

So the peer's word only makes a node look at its own copy. If that ends in the named block, or in one under a present key, it stands. Otherwise, unless it grows within a lease,
readers get `DISPUTED`, and so do status and an alert. Two differing copies cannot both stand: the named block or a present key's seal halts the other. A thief can so
raise that fault only at a node whose copy nothing stands behind, and it passes once the governors name that copy.

## The tests

The `Retirement` stories, *Revocation.IsLiftedOnlyForTheBlocksThatTheGovernorsHaveSeen* and *Revocation.IsLiftedForMoreBlocksThanCanWaitInMemory*.

## The cost

- Comparing a stream that has a retired key takes two questions. Streams are drawn by lot, so among n members a silent difference is found in about n seconds.
- The roster's format is 4. An older roster is refused by name, in a file or in a store. `roster ratify` asks a node, and takes no height.
- A node that fetches blocks under a retired key asks the voters about each window of them. Where too few have them, it fetches them twice.
- If the named block is lost, too few voters hold those before it, and none under the present key is near, the stream waits for the governors.
- A ratification may now move to a lower block, since one that names a lost block lets nothing pass.
- Moving the point of a retirement needs the member's signature, now also downwards.

## Faults in that fix

**Found by** a second reader of the fix.

- **A thief could have a copy called `DISPUTED` that merely lagged** behind the named block. A node in doubt now asks the voters. If so many have its last block and more that a weak quorum
  of them is honest, the copy will grow, and its readers are not told. That costs a question to each voter. Test: *Retirement.GivesAThiefNoWayToDisputeACopyThatMerelyLags*.
- **A node's own block beyond a retirement was found only when a peer happened to ask for it,** and was forgotten in a restart. A node now looks at each start and each new roster, with one read
  for each retired key. Test: *Retirement.TellsTheReadersOfABlockBeyondItThoughNoPeerAsks…*.
- **A retirement that came too early lost a saved batch, among honest members.** An origin saved it under its old key and went down, and the key was retired at another node. Nobody took the block,
  so the origin stopped saving; and `roster retire-keys`, which the log advised, refused its node for not being ready. To move a retirement on, any node that has more will now do.
  Test: *Retirement.IsMovedOnAtANodeThatIsNotReadyButHasMore*, on real nodes.
- **The other members' readers were not told** of that stop, nor of one at a block whose key only a void roster had listed. Such a block looks like a relay's garbage. After a lease `dead_ends` asks the origin for its
  seal, and if no key stands for that, readers get `INVALID` and the log names the remedy. That costs a question in a lease for each stream that is stuck. Test: `Retirement.ThatComesTooEarly…`.
- **They still were not told if the origin was gone** or on an empty disk, as after a lost key; a tester of the operator's tools found that. If the origin leaves the question unanswered for a lease, a block
  under a retired key now counts that a weak quorum shows. So it does at an origin on an empty disk, which went on recovering without a word; a tester of the fix found that. Tests: *EarlyRetirement.…*.
- **Only the latest retirement could be moved.** If a member whose key was retired too early rotated again, `retire-keys` changed nothing, and its saved batch reached nobody. Proposed again, it now moves them all.
  Test: *RetiringKeys.AgainMovesThemAll…*.

## A lone holder

**Found by** a second reader of the fix.

At first one peer's block was enough. So a member that had stolen the retired key could have readers told `INVALID` of an honest stream while its origin was away, where [the guarantees](../docs/guarantees.md) allow it only an alarm and a delay.
`INVALID` now takes a weak quorum. That left an honest lone holder, which sends just what such a thief sends: every node logged the remedy, but the others' readers waited untold.

No rule can tell the two apart, so the readers are now told what is true of both: the stream is `DISPUTED`, which stops nothing. That takes a member that shows the next block, an origin that leaves the question unanswered,
a lease in which no weak quorum joins that member, and a copy that ends just where the key was retired. It passes when the origin answers, the stream grows or is closed, or that member is removed.

**Tests.** *EarlyRetirement.OnOneMembersWordIsToldButStopsNothing*, *StolenKey.…*.

**Cost.** A thief of a retired key can raise that fault, which names it, while the origin is away and has saved nothing since the retirement. The shipped subscribers fail at it, unless they are given `on_fault`.
