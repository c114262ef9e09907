# Withheld votes leave ledgers at different places

**Fixed for one liar. With two it lasts until the governors close the stream.** It breaks guarantee 1, that every member reads every committed batch. Nothing is taken back, and no two ledgers read different batches at one place.

## The problem

[The design of one order](one-order.md#a-commit-that-only-some-can-see) read it from the rules, and a test showed it among four members and among seven.

1. An origin that votes gives one block to q − 1 honest voters, and another history to the rest.
2. It sends its own vote to one node. That node counts a quorum, and its ledger reads the batch.
3. The others count q − 1 votes. Those with the other history cannot add theirs. A vote is a MAC, so nobody can prove the origin's, and one node's word is no weak quorum.

All reported the fork. One ledger got `FORKED` after the batch and the others before it, until the origin was removed. We had expected it to last for good.

## The fix

A node that holds proof of a fork counts the origin as voting for every block of that stream (`Tracker::presume_votes_of`). The origin is faulty, and could have sent those votes anyway, so this is safe within the bound.
The q − 1 honest voters then see the commit, and their word takes it to the rest. It is off in a set of voters of whom none may be faulty, or two of three would commit both histories.

**Tests.** `WithheldVotes.…`, `Tracker.AForkedOriginCountsOnceForEveryBlockAlsoAfterItsCopyWasCut`. **Cost.** None while no stream forks.

## Why a second liar cannot be had for nothing

Let a node commit on q votes that it cannot pass on, and let f = 2q − v − 1 voters be faulty, as today. The origin signs A and B, and falls silent. Take sixty voters, with the origin among them, and two runs:

| | the first run | the second run |
| --- | --- | --- |
| 20 voters that hold A | honest | honest |
| R, a voter that says that it has committed A | honest | a liar |
| 20 voters that hold B | honest | honest |
| 18 voters that say that they hold B, one of which, S, says that it has committed B | liars | honest |
| the fortieth vote | the origin and those 18 vote for A, but only to R | the origin and R vote for B, but only to S |
| liars | 19 | **2** |

The 40 voters that are honest in both runs receive the same messages in both, for ever. In the first they must never read B, since R has read A. In the second they must, since S has.
So no rule among them can do it, however many rounds it takes after the fork. The same holds wherever two may be faulty: put q − f − 1, 1, v − q and f − 1 voters into the four rows.
If the origin does not vote, the fourth row has one more, and the origin and a single voter suffice.

So one of the premises must go, and each is paid for by every healthy batch:

| give up | it costs |
| --- | --- |
| committing on q votes | A node would need 49 of 60, so that the honest among them outnumber all others, and Bracha's second round where fewer answer. With a threshold of 49, the simulated `five-continents` has a p50 of 431 ms and a p99 of 517, against 408 and 499. With twelve away, every commit takes half a round trip more. The second round is not built |
| one round | Half a round trip for every batch, and twice the votes (*estimated*) |
| votes that cannot be passed on | A signature for each frame: 64 bytes where a frame has about 55 of text, and at each of sixty nodes some 900 more checks a second (*arithmetic*). A liar's bad signature must be found before the commit, so they cannot wait for a dispute |
| the bound | With a sixth of the voters faulty, and not a third, the honest votes for a committed block are a majority of all. No default may bear fewer faults |

## Passing the votes on

We built that all the same, in the commit "Keep in the history an attempt to pass on the votes of a forked stream". A voter that has committed tells the others so, once they know of the fork.
The votes that convinced it are MACs under keys that it holds, so they add nothing to its word. A node took that word only if it had itself heard v − q + 1 voters besides the origin for that block, which is all that the honest ones can be made to show.

| among seven, with two liars | as it is | with the attempt |
| --- | --- | --- |
| The liars complete a quorum for one node, and fall silent. | One ledger reads A, and four read nothing. | All five read A. |
| The same, but the second liar then says that it has committed B. | One commits A, and none B. | **One commits A, and two B.** |

A stricter count cannot part the two: each history shows the same three votes. So it would trade a ledger that waits for two that differ, and was taken back. `WithheldVotes.AndALiarsWordOfACommit…` keeps the second row.
What is left to try is in the table above, and slows every healthy batch.

## What is left

An origin and a second liar can still do it: `KnownIssueOfWithheldVotes.…`. We had expected that removing the origin mends that too, or closing its stream after the batch. With both liars silent, neither did: no quorum holds either history, so the voters find no boundary.

The two runs above differ only in who lies, so somebody outside must choose. Now **one voter's word that a block is committed counts, if the stream has forked and the governors have ended it on that history** (`Voting::takes_one_word`).
Those who hold it commit, and their word takes it to the rest. Tests: `WithheldVotesOfTwo.…`.

| option | why not |
| --- | --- |
| Presume the votes of removed voters. | They may be honest, and have voted for the other history. |
| The governors' end is a commit by itself. | Closed at the node with the most, as the manual advised, all others would read B where one ledger has read A. |

Two ledgers can now read different batches at one place only if the recovery quorum chooses against a ledger's commit, and a liar that is still a voter backs it.
If the only node that has committed does not vote, nobody takes its word, and the ledgers stay apart.

That rule [was undone](bug-b170-a-fork-ends-only-commits.md) for both reasons.

An origin that does not fork, but begins a start that it never ends, leaves [an unfinished start](bug-tail-waits-for-a-start.md#what-is-left). We did not presume its vote there: it may be honest, and have agreed to a boundary before that block.

So the one order still needs its echo.
