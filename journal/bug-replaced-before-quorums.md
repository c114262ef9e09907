# B27 to B39, B97, B98 and B137: what the quorums have mended

**Found by** outside tests of release 0.2.0. Each was tried again once [starts](one-kind-of-start.md) and [rosters](committed-rosters.md) went by quorums. B31, B32, B33 and B35 have entries of their own.

| | how it showed | why no more | test |
| --- | --- | --- | --- |
| B27 | Removing its holders replaced a batch that a majority held. | A minority commits no removal. Only a last resort does without them. | `HeldByAMajority.IsNotReplacedByRemovingItsHolders` |
| B28 | So did a waiver beside lost replicas. | There are no waivers. Such a batch is not committed, so it can still lose its place, but no ledger has read it, and it is saved again. [It is no longer confirmed](bug-b28-majority-without-a-commit.md). | `HeldByAMajority.IsSavedAgainIfOneHolderHasLostItAndTheOtherWasAway` |
| B29 | A snapshot and a waiver replaced what ledgers had read. | They read only commits, of which every quorum knows. | `OldCopy.OfARunningNodeWaitsForTheHolder` |
| B30 | Cold backups of two of four replaced a commit. | A clean stop proves nothing after a reboot, so they wait for the fourth. | `Electorate.ColdBackupsCommitNoSecondHistory` |
| B34 | A commit under a roster that was then replaced. | A roster is in force only once it is committed, and then stays. | `Succession.ChoosesOneOfTwoRivalsThatSplitTheVotersAndTellsTheLoser` |
| B36 | A wiped node's ledger read a void batch. | It fetches that block, but sees no commit. | `ReplacedBlock.IsNotReadByAMemberThatHasLostItsDisk` |
| B37 | A copy at the second address gave second receipts. | The voters turn it away, and it stands by. | `SecondNode.NeverSavesWhileTheFirstStillDoes` |
| B38 | Two sides removed each other in silence. | Neither has a quorum, and two last resorts are reported. | `Succession.LetsNeitherSideOfAPartitionRemoveTheOther`, `TwoLastResorts.…` |
| B137 | A voter that had lost four files vouched for a thief's payment. | A committed boundary has replaced those files. | `Revocation.BindsThoughACutOffVoterLosesItsOriginLog` |

## By design

- **B97.** Once a key is declared lost, a node that has only that key may be a thief's, so its votes must not count. The wrong part was that all said `serving`. They now say that commits stand still: `Electorate.SaysThatNothingCommitsWhileItNeedsAVoterThatHasOnlyItsLostKey`. `no_majority` follows once that node's sessions have expired, after half a minute.
- **B98.** Three of four that reboot beside an absent one wait for it, or for their operators. Safety needs that: three cold backups look the same to every node, and the absent voter may then be the last that holds a commit.
  A single node that has lost its power or its disk no longer waits. `Electorate.NeedsEveryVoterOrTheOperatorsWordAfterAllHaveLostPower` and `MinorityAbsent.…` hold both.
- **B39.** A receipt comes before any copy, so only the client can outlast the origin's disk. Ours keep each batch until it commits, and [send it again](orphans.md).

## Suspicions

- *Unknown epochs compare equal.* They did, so votes for two blocks of different epochs could add up at a node that knew neither epoch. Such votes now count only for the very same block: `Tracker.AddsUpNoVotesForDifferentBlocksOfUnknownEpochs`.
- *A promise does not stop votes for an older epoch.* It does: `FourVoters.AWipedVoterKeepsThePromiseThatItHasForgotten`.
- *After the governors' floor, nodes vote for a block that they never held.* They abstain, unless the origin is removed.
