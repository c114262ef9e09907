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

## What is left

One holder's word may be a lie, and would let any voter halt a closed stream's readers. So a node that hears fewer than a weak quorum says nothing, as in the first seconds after a start: `KnownIssueOfAShortenedStream.…`. Nobody asks about a stream that is to be erased.
