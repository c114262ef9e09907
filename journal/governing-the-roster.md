# Who may change the roster

## The problem

One key signed the roster. Three things were shown on real nodes at `c2a3ccd`:

- That key alone could replace a bank's key, address and producers, and then save in its name. Peers logged only a version number.
- A roster did not say what it followed. Two with the same version lived side by side in silence, and an edit of a stale copy, once its
  version was higher, undid a revocation.
- `verify` and `doctor` read the roster's file, while the node followed a newer roster from its disk. After a key rotation `verify` reported a forgery.

The [rules](../docs/membership.md#who-must-sign) are now a quorum of governors, the consent of the member concerned, and a hash chain. Of each
choice below, only the option that was chosen was built. The others fell to an argument, not to a measurement.

## What counts as signing in a member's name

The first draft asked for the member's signature on "a new key or producer". Reading it as an attacker found five ways round:

| way round | rule |
| --- | --- |
| add the thief's key as an *older* or a *retired* key, which still verifies blocks | any key that could sign a height that it could not sign before needs consent |
| remove the member, and admit a newcomer under its name | a name that was used before needs the consent of its last holder |
| rename the member first | names never change |
| appoint friends as governors, and so make a recovery quorum out of an ordinary one | a change of the governors takes the recovery quorum |
| let a change that happens to collect many signatures pass as a lost key | the roster must declare the key lost, and `review` and the log show that |

The fourth rule has a price: three governors, whose recovery quorum is three, cannot replace one who has lost a key. So the guide asks for five, and
the signatures of all members can stand in for the governors'. That replaces the old way out, in which each member swapped its file for one with
another operator's key. It leaves one gap: a quorum that removes every honest member owns the network that remains.

The difference that signers review was first computed from the two TOML files, field by field, since a field that a list of sentences forgot would be a
place to hide a change. New users could not read it. It is now such a list, and takes each struct apart by a structured binding, so a new field does not compile until it is named there.

## Where the chain lives

A node that is five versions behind must check five steps, since the governors of each are named by the one before.

- **Each node keeps the versions that it has seen.** Then a member that joined at version 7 cannot help one that is at version 3, and a file
  proves nothing by itself.
- **Every file holds the whole chain.** Any node can serve any other, a signer needs no network, and an auditor needs one file. Certificates will need that too.

We chose the second, and store each version as its difference from the parent. These are 1,000 versions that each change one weight, in processor
time, from one run on a busy machine:

| members, governors | a whole version | a step | the file | checking all of it | memory for a version |
| --- | --- | --- | --- | --- | --- |
| 60, 5 | 7,627 B | 469 B | 0.65 MB | 0.24 s | 27 kB |
| 60, 60 | 12,730 B | 3,157 B | 4.2 MB | 1.5 s | 35 kB |
| 1,000, 5 | 121,220 B | 472 B | 1.1 MB | 2.2 s | 433 kB |

A running node fetches and checks only the steps that it lacks. In memory every version is whole, which keeps the rules simple, and is the weak
spot: it lies outside the memory budget, and a thousand members with a thousand versions would need 433 MB for each copy of the chain. Sharing
unchanged members between versions would mend that.

The digest leaves out the signatures. Otherwise anybody could drop a spare signature, and make a "conflict" out of one roster.

The chain is written to both stores, each time on the lane that appends to that store. So no block reaches a disk with room before the roster that
verifies it, and `verify` can check a replica store by itself.

## Noticing a conflict

A mark of the digest in every note would show a conflict within a heartbeat. But it costs eight bytes in every heartbeat, and governors who
make both rosters can find a collision of eight bytes. So each node sends its whole digest to one random peer each second.

## Settling it

- **The longer branch wins**, or the lower hash. It needs nobody, but it is the old bug: the stale branch can win, and undo a revocation.
- **Every node halts.** Then one dishonest governor, with a few careless ones, stops all payments.
- **Each node stays where it is and raises an alarm, until the recovery quorum overrules.** We chose this.

An overruling roster is simply one that skips version numbers, past both branches, like a higher ballot in Paxos. Nodes hear of it as of
any newer roster. (It also served for stuck proposals, [which was a mistake](withdrawing-a-proposal.md).) Two checks had to be added:

- Governors who were dismissed long ago still hold a recovery quorum *of their old roster*, and could overrule everything since. So a node
  leaves its branch only for signatures of that branch's own governors (`RosterConflict.CannotBeWonByFormerGovernors`).
- A block names the roster version under which its producers are judged, and during a conflict that number has two meanings. Were the winner's
  past simply imposed, blocks that the other side had saved would turn invalid. So an overruling roster may widen the past to what either side allowed.
  What either side revoked stays revoked from then on. *Overruling.…* tries every pair of nine changes.

One case has no good answer: both sides give the same id to different newcomers, or to different producers. The id then names two things, and the loser's is given up.

## Rotating a key

`member.next_key` was a setting that had to be added, announced by a signal, and taken out again. The guide forgot the last step, and the node then did not
start. The next key is now a file beside the present one, which the node reads when a roster names it. Finishing is one rename, so nothing can be left behind.

## What an overruling roster keeps

Later bugs added these rules. Each keeps something that one side had saved or forbidden.

- A losing node follows only if its removals, revocations, keys and producers are kept. If its roster was replaced by name, only its newcomers' ids and keys must be.
- Of two ends, floors or retirements, the later one is kept. An end that only one side named is dropped, unless the member was removed before the sides parted, since it may have saved more on the other side.
- The loser's order to trim is dropped. The winner's is kept only with the winner's end. Nodes fetch again what they had erased.
- An id that the sides gave to different newcomers is removed, and named for both, as `north-or-south`. If one of them is a void roster's, its key is listed as retired, and its batches are `DISPUTED` until `retire-keys` names them.
- An id that the loser gave to a member who has another is removed.
- An id that the sides gave to different producers is revoked, as is a producer that a void roster added. Their member must sign too. If it gets that roster only late, its batches need `ratify`.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
