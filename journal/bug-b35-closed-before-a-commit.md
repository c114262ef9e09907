# B35: a stream that was closed before a commit spoiled every cut

**Found by** an outside test of the admitted limits.

**How it showed.** The governors closed a dead member's stream at a node that lacked its last committed batch. The holders then gave cuts that no node would read, not even for the other streams.

**Cause.** One node's word set the end. And a cut named each commit point, wherever the stream ended.

**Fix.** The voters now [set the end](revocation-by-position.md), and never before a commit. A cut names no tip beyond the governors' end.

**Tests.** `Removal.EndsTheStreamAfterAllThatAnyVoterHadAndCommitsThat`, `Commits.OutlastAnEndThatTheGovernorsPutBeforeThem`.

## A second fix

The recovery quorum can still move an end before a commit, with `--shorten`: that is how a stream is ended whose last blocks are lost. Two things were wrong with that.

Only the holders told their readers. Elsewhere the stream just ended. A node now asks the voters how far they have committed a stream that the governors have ended, twice in a lease. On a weak quorum's word, its readers get the same `FORKED`.

And before a network's first vote, an ordinary quorum could remove a member and name its end in one roster, since that passed for an earlier release's. The feature level now tells them apart.

Voters could refuse such an end. But a roster that only some approve of would keep those from voting on any boundary.

**Tests.** `AnEndBeforeACommit.…`, `Governance.EndsAStreamInTheVotersPlaceOnlyByTheRecoveryQuorumEvenBeforeAnyVote`.

## A third fix

A weak quorum's word came too late or never. A reader that was waiting at a starting node got an ordinary end first. With one holder left, or after `--trim`, nobody was told.

Readers of commits now hear of an end that the governors have set only once the members in touch have answered, or two leases have passed. One member's word is enough if anybody shows the origin's signature on a later block. The node keeps asking, since a holder may be away.

| also considered | why not |
| --- | --- |
| Report every end that the voters did not set. That needs no message. | A frozen stream that the governors end without any loss would fail its readers for good. So would every stream that 0.2.0 has closed. |
| Take one member's word alone. | Any liar could turn any such end into a fault. |
| Wait for every member. | One dead member would keep the end from every reader. |

**Tests.** `ALostTail.…`, each with and without `--trim`.

**Cost.** Those ends reach readers about a second later. A liar can call a tail committed that the governors have indeed given up. That withholds no batch, since it comes at the end.

**What nobody can tell.** If all who saw that commit are away, a reader that has got the end is gone by the time they return. If they have lost it or erased it, no node differs from one whose stream lost nothing. Limit 32 says so.
