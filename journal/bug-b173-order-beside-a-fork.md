# B173: the order stood beside a fork

**Found by** outside tests of 0.6.0, as ordered seeds of the fault simulator. [The fix of B170](bug-b170-a-fork-ends-only-commits.md) left one of them, 8820655.

## That seed

Of four voters, one forks and another loses its replicas. That is two faulty voters where one is borne. Only one honest node is left that has seen the fork's last blocks commit, and it has trimmed them, under a longest lag.
It has accepted a slot that names them, and that acceptance binds every later term. The others can neither fetch those blocks nor take one voter's word for them. We found no safe way on without the governors.

## Is there a case within the bound?

We changed the storm so that a member forks in every seed, and played 1,200 ordered seeds. 26 failed.

| seeds | what happened |
| --- | --- |
| 14 | Only the forked member's own ledger waited: see below. |
| 7 | The order stood, or one ledger did, with more voters faulty or away than are borne. In five the fork was among two or three voters, who bear none, or just after a change from so few. We read their faults, and did not trace them. |
| 2 | The simulated governors resumed an order that was going on, and the voters rightly refused. |
| 1 | Two nodes read different cuts, after a fork, a restored disk and a removal among four had let two histories commit. |
| 1 | A cut left out a stream after most disks were lost. Not traced. |
| 1 | A reader was wrongly told of another history: [B156](bug-b156-three-seeds.md). |

In none did the order stop for all within the bound.

## Seed 422

It broke "no fork is hidden" on [one earlier build](stricter-checkers.md#a-clause-that-no-node-can-keep), which we did not rebuild, and none of the 1,200 seeds does.
By reading, the oracle was wrong. It forbids leaving a side that a quorum has *held*. The product leaves it once every member has said that it has not *committed* it, and has forgotten the votes. Without that, no close could end a fork whose votes were withheld.
The product's rule did have [two gaps](bug-b172-changing-sides.md), which are mended. The clause is unchanged.

## Seed 270

Of four voters, one forked while another was down. Two saw its last blocks commit, and a slot named them. One of those two accepted that slot on three echoes: theirs, and that of the voter which it already knew to have forked.
The network then grew to seven, where the word of two is not enough to commit those blocks. So five voters could follow no later term.

A forked voter's echo now counts for nothing (`engine/inbox.cpp`), and the test is `OneOrder.AcceptsNoSlotOnTheEchoOfAVoterThatHasForked`. It costs this: a cut needs a quorum of echoes without that voter, as each new term already did.
A slot that is accepted before the fork is known can still bind the others.

### The same seed again

Once other changes had moved its timing, the liar's echo came before the fork was known, and the order stood as before. Five ledgers also lacked three batches that two had read.

**Cause.** Two honest voters knew of that commit. Among four they are a weak quorum. But one was away while the network grew to seven, where it takes three, and a handover leaves a forked stream out.

| option | why not |
| --- | --- |
| Believe a weak quorum of the voters of that time. | Among seven, both may be liars by now. |
| Let the handover wait for that stream. | One liar could then hold up every change of voters. |
| Open a term without the slot, as only one voter has accepted it. | The forked stream may yet commit a second acceptance. It would also change the rule, which needs a feature level. |

**Fix.** A voter that has forked is one of the faulty, so at most f − 1 others are. The word of f others is thus enough, to fetch its blocks, to leave another branch, and to commit. It never takes fewer than two, as B172 taught.
No fewer faults are borne: such an origin already counted as voting for every block.

**Tests.** `OneOrder.GoesOnBesideAForkThoughTheNetworkHasGrownBeforeAllKnewItsLastCommit`, and `Tracker.AForkedOriginSpares…`.

That covers three new voters at least. If more come while a witness of the last commit is away, the order still needs the governors.

## What is left

Beyond the bound the order can stand until the governors act.

A forked member keeps its own log as evidence, and takes no other history into it. If another side has committed, its own ledger of the order never gets those batches. That member must join anew in any case.
