# One kind of start

## The problem

After a loss of power or of a disk, a node saved nothing until every member had answered. Among sixty somebody is always down: in `ordinary-day` six such nodes never resumed.
The cause was that a ledger read what any two disks held, so any one member might hold what had been read. Fences, vouchers, cutoffs, void blocks, hearings and waivers each mended a case of that, and two losses were still open.

Once ledgers read only what a quorum has synced, a quorum knows all that was read. [The manual](../docs/custody.md#a-start) has the start that follows from this.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| When may a node drop blocks? | When it has a valid chain of a later epoch, as designed. Or when a quorum's promises show that those very blocks cannot commit. | The second. The multicast fetches by offset, so a node must drop its tail *before* it can get the other chain. If that chain then proved invalid, a voter would have forgotten a vote. |
| Who checks an epoch block's promises? | Every voter, before it votes: 41 signatures at each of sixty nodes for each start. Or only a node that is about to drop something. | The second. Safety now rests on one sentence: an honest voter never drops a block that can commit in its epoch. A false epoch block makes nobody drop anything. Chains of earlier releases, whose epochs have no such block, need no special case. |
| When does an answer count? | Once the node's chain contains the tip or ends in a later epoch. Or only if it contains it. | Only then, since a later epoch is unchecked. A voter with an orphan counts a few heartbeats later, when it has dropped that. |
| What if nobody can check a proof any more, as after a key's retirement? | Keep old keys for it. Or take a weak quorum's word that another block is committed. | Their word. The same rule gets a node off the losing side of a fork. |
| How far does an epoch rise? | By a random step, so that copies of a disk hardly collide. Or by one. | By one. A collision is then certain, and is how a node learns that it has run elsewhere. That replaced the signed counters which every peer stored each second. |
| What shows that a formatted disk has never run? | Vouchers, with a list of attempts in each note. Or that most voters promise it epoch 1. | Epoch 1, which a voter promises once. It also needs no epoch block, so founding a network writes none. |
| Does the lease need a signature and a sync? | As before, or a plain echo. | An echo, which is stored with the next write that is due anyway. Nothing safe depends on it. A machine that was put back with its memory notices when a weak quorum echoes a counter that it has not reached. |
| May a floor stand after an epoch block? | Yes, with a second hash for cursors. Or no. | No. A cursor names the last block with batches, and the format of floors stays. An idle stream keeps its last epoch blocks, 3 kB each among sixty. |
| Can a thief use up the epochs? | Put the roster's version into every epoch: eight bytes in each frame of votes. Or let the version only cap them. | The cap. Honest epochs take one byte until a key is retired. |
| What may a node do before its epoch block commits? | Nothing, or all but save and judge retries. | The second. A node whose disk is too full for that block must be able to trim. |

## The model

[`epochs.pml`](../model/epochs.pml) has the rules as built. Four honest voters with two lost disks take 3.0 million states, and an origin that does not vote, beside a liar, 2.6 million.
A hostile origin with three blocks *and* three epochs did not finish in two minutes, so it is checked with two of either. Seven planted bugs are found.
The smallest is to apply a proof to blocks of its own or a later epoch, in 18 states.

## Wrong guesses

| we thought | but | so |
| --- | --- | --- |
| A node may simply leave a losing branch. | That destroyed the only evidence of a fork. | The refutation carries the other seal. |
| Waiting for the origin after a start served only the fences. | It also kept a node with an old roster from taking a thief's blocks. | A node takes nothing until a majority has its roster, or for a lease. |
| Echoes need no disk. | If the voters restart too, a machine that was put back gets a lease and forks. | They are stored, in no hurry. |
| Whoever agrees with our chain, and sent other bytes, altered them. | It may have sent orphans. | It says that it has truncated. |
| A halted origin without its log can say `halted`. | That means "not saved", and the client pays again. | It says `too_old`. |
| A node may vote for the governors' floor to which it has jumped. | A rival roster's floor then committed a batch that one disk held. | It abstains, unless the origin is removed. |

## What got worse

- Saving needs a quorum of the voters, and not a majority of the members. Of five, only one may be down.
- A node offers its own batches to tentative readers at once, and an orphan may reach tentative readers elsewhere. No fence holds it back.
- A batch that a majority holds, but no quorum, can move if its origin loses its disk.
- An origin that dies while starting leaves its last batches uncommitted until it is back or removed.
- A hostile origin can give members blocks of different epochs, of which none commits. That proves no fork, so nobody is told. Its stream stands still, and a handover may wait until the governors close it.

## What is left

Of the fault simulator's seeds 1 to 2,000, 1,998 pass. These fail, there and beyond:

| seed | what happens |
| --- | --- |
| 106 | A tentative reader is told truly that its batches are void, and the oracle objects. It learns of that from the node's log, which probably comes a moment later. |
| 521 | A member that was suspended, on an old disk, never skips to a floor. Its consumer had lost its position, and named one beyond the floor, which the node refused until it had skipped. Mended: for that skip, such a commit now counts. |
| 2014, 3056 | The only copy of a last block is damaged, and is never given up. |

A planted voter that votes below its promise broke no check of safety in the simulator. Only the model and the tests of `src/quorum` guard that rule.

## In the lab

One run of `ordinary-day --seed 61 --drain 80` at `eb718935`, on a fresh 32-core machine, had no operator and no violation. The bystanders' share was 0.995, and their p99 429 ms.
**`resume_s` was 14.7, where the aim is 5.** [It was the wiped node's](slow-starts.md). The last member had caught up 43 s after its return.
