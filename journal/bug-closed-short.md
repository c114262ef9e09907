# A stream was closed before a batch that a member in reach held

**Found by** a reader of the code, and then shown on real processes.

**How it showed.** A majority held a batch. Its producer was revoked, its origin expelled, and one holder died. A member that had been away could not take the batch on the other holder's word alone,
and soon called itself caught up. `roster close` there ended the stream before the batch.
A tester of the operator's tools found the same at a node that was fetching a large batch after a pause. With `--trim` that batch was then erased everywhere.

**Cause.** The commands judged a copy by what its node knew of itself: ready, not catching up, able to store. [Each](bug-healthy-too-soon.md) [earlier](bug-closing-at-full-disks.md) fix had added one more such sign.
None of them shows that nobody has more.

**Fix.** `close` and `retire-keys` have the node ask every member, through the method `CompareCopies`. They refuse if one holds another history, or more than the node has got within a lease, and name it.
A member counts toward the majority that must answer only if it has the node's roster, since otherwise the origin may still be saving with its help.

Three siblings:

- `close`, `ratify` and `retire-keys` compared only lengths with what the roster named already. Now the copy must lead through that block.
- A block could be ratified, or a key retired, beyond the end of a closed stream, from where no member can trace the way back. Both commands now refuse that; with `--shorten` they name the end.
- Former members had no metrics, so no alert fired for a closed stream that was incomplete, invalid, disputed, forked or damaged. `status` overlooked an invalid or forked one.

**Tests.** `Naming.…` on real nodes, `Census.…`, and `Diagnosis.AndTheMetricsTellOfAFormerMembersStream`.

**Cost.** One more method for operators. The commands take a heartbeat longer, and a lease if a member stays ahead or does not answer.
The answers are unsigned, so a liar can make the governors use `--shorten`; so does a stream that has forked, unless it is to be trimmed.
What only silent members hold is still left out, with a warning. `--trim` would erase that, so beside a silent member it takes `--shorten` too.

## What the fix had missed

**Found by** a tester of the fix, on real processes.

- **`close --trim` moved an end on and erased the new batches in one step**, before any other member could take them. It now refuses, also with `--shorten` unless the stream is trimmed already. Test: *Erasure.IsNotOrdered…*.
- **`overrule` put one side's order to trim on the other's later end**, which erased a batch that neither had meant. It now carries no such order. Test: *Erasure.IsNeverCarriedOver*.
- **A dropped order still counted as a floor**, and no stream can go on from that: a node that began anew never got the batches beyond it. It now counts only while the roster in force has one. Test: *DroppedTrim.…*.
- **A shorter history passed for a copy that lags**, so `close` hid batches that a majority held. Such a member is now asked about the block at which its copy should end. Test: `Census.TellsAShorterHistory…`.
- **A repeated `retire-keys` asked nobody**, named a block of a dead history, and so halted a healthy member. Now it asks, and so does `ratify`. Test: *Naming.MovesNoRetirementOn…*.
- **No command heeded what the node itself knew**: a fork, a dispute, damage, or a rival roster. All go through one check now. Test: *Naming.TakesNoBlockBesideAConflict…*.

**Cost.** More cases take `--shorten`, or a second roster. After `overrule`, nodes may fetch a stream again that is then trimmed once more.
A stream that is closed at a damaged copy all the same, or whose only copy is damaged later, can still stop untold at a node most of whose peers have that copy.
That node cannot tell this from a starved path, on which it must not advise giving batches up. It now says that the stream is [stalled](stalled-streams.md): `DeadMember.AnEndBehind…`.

## What that fix had missed, and broken

**Found by** a tester of that fix, on real processes.

- **A node that heard nobody could still name a dead history**, with `retire-keys` or `ratify`, and so halt a healthy member. Without a majority both now take `--shorten`. Test: *Naming.RatifiesNothingUnasked…*.
- **One damaged byte at an expelled member's own node kept its last batches from everybody.** Nobody mends it there, `close` refused the copy, and that node refused `--shorten`.
  It now takes the flag, and still moves no end back. Test: *DamagedOwnCopy.MovesAnEndOnIf…*.

**Cost.** More cases take `--shorten`.

### Damage in the block at the end

If the damage was in the very block at which the stream was closed, that node could not show its history, and the end stayed.

**Fix.** The next block names that one by its hash, so `GetPosition` answers from there. It does so only in the node's own stream: another origin might have put a block without batches in between.
Nothing is written. If the next block is damaged too, the end still stays, and rightly, since no member could get past that block.

**Tests.** *DamagedOwnCopy.MovesAnEndOnFrom…* on real nodes, and *ClosedAhead.TheExpelledMemberShows…*. **Cost.** None.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
