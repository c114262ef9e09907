# A removal while one voter was down stopped all commits

An outside test of the operator's tools found it. Of five voters one was down, and another was released. Nothing committed again, and neither did a roster that would have removed the absent one. Four voters fared the same.

## The cause

A handover needs a quorum of the old voters too. The removed voter's seat stayed empty, and the quorum stayed four: all who were left.

## The options

| option | verdict |
| --- | --- |
| `roster release` refuses while a voter is down. | The voter may fail a moment later, and an expulsion cannot wait. |
| The removed member votes until the handover has ended. | An expelled one may be dead or hostile, and it would have to stay a peer. |
| Each removal lowers the old quorum by one, as in a last resort. | Six voters that become five would tolerate no liar meanwhile. |
| Lower it only as far as the new voters' own bound allows. | Built. |

## The fix

Whatever is decided during a handover has a whole quorum of the newest voters. The old set is asked only so that it shares a sound voter with each *whole* quorum of its own. That takes v − q + 1 + f, where f of those left may be faulty.
And f is at most what the newest voters tolerate, plus the old voters that stay as mere members. So five that become four need three, and four that become three need two. With the default quorum, one removal never needs more than the new voters do.

That alone would lose commits. Let A and B commit under the new roster, while C and the removed D have not heard of it. B loses its disk, and starts with the old roster. B, C and D are a quorum of that, and two are intact, so B would go on without its batch.
But a quorum has voted for the new roster, so C or D holds a lock on it. An answer now says so, and then counts on no stream. It still counts for the vote on the roster, which the three can therefore finish.

Tests: `ARemovalBesideAnAbsentVoter.StopsNeitherCommitsNorThatVotersRemoval` and `VotersThatHaveMissedARemoval.MakeNoEmptyDiskCurrentWithoutWhatWasCommittedSince`. [The model](../model/catch_up.pml) has both rules.

## What it costs

The bound on faulty voters is that of the smaller network from the removal on, and no longer from the end of the handover. A node that starts during the vote on a roster becomes current only after that vote.

Among four or five, the voters now end the removed member's stream without an absent one, as they always did among more. Uncommitted batches that only it holds are set aside.
To make that rare, they now wait up to two leases for a voter that is silent or names more.

These tests had relied on the standstill:

| test | before | now |
| --- | --- | --- |
| `Removal.EndsTheStreamAfterAllThatAnyVoterHadAndCommitsThat` | The only holder was cut off for twenty seconds. | It was weakened for a while, and is [as before again](bug-absent-holder.md). |
| `Commits.GoOnUnderOtherVoters` | Two of four were too few after a removal. | They are too few after a voter has been replaced. |
| `DamageAtAFew.NoStartIsReadyWithoutThatBlock` | Among seven, those without the block were one short of a quorum. | That is so among six. |
| three of `Naming` | One voter with a block that the others refuse kept them from ending the stream. | Another voter is down as well. |

## What is left

A roster that removes several voters, or removes one and adds another, may still need all the old voters that are left. Of six that become four, a quorum may have been the two removed ones, the absent one and a liar. No smaller number is safe unless the removed voters answer.
