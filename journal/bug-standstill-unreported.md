# Commits stood still, and status said `serving`

Outside tests of commits and of the operator's tools met this beside several other bugs. Only a waiting subscriber was told. `status --wait` succeeded, and no alert fired.

Health asked only whether a node might lack committed batches. Now status also lists, as `not_committing`, the streams whose batches have waited for two leases without a commit, and the node's own while it hears no quorum of some set of voters.
Any of them fires `TallyrunNotCommitting`. Only its own stream makes a node unhealthy: a hostile origin can hold up its own commits, and must not be able to take every node out of service.

Tests: `AHandoverThatLacksAnOldVoter.ShowsInTheStatusUntilThatIsBack` and `Diagnosis.ANodeWhoseOwnBatchesDoNotCommitIsNotHealthy`.

## B99: a ring of nine

Votes cross only one forwarder, so in a ring of nine each member hears five voters, of a quorum of six. All were healthy and gave receipts, since the lease needed only a majority.
It now needs a quorum, so they refuse batches and say why. But the ring still commits nothing (`KnownIssueOfARing.OfNineCommits`).
That would take routes of any length for heartbeats, promises and votes, with a bound on what a liar can make others carry. It was not attempted.
