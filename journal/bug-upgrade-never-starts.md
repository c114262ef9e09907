# A roster that only one voter had kept an upgraded network from starting

**Found by** a tester of [the fix for old revocations](bug-upgrade-reopens-revocations.md). It is older than that fix.

**How it showed.** Under 0.2.0, one of four members was down while a batch committed and its producer was revoked. Two others were restored from older backups, and all started upgraded. All held every batch, and nobody ever saved.

**Cause.** Our first guess was a circle in the frozen stream. But any roster would have done. One of an earlier release is proven by a weak quorum that follows it, and only one voter did. So the others took it for a proposal.
To vote on that, an upgraded node must first hear every voter. And an answer counts only once the node has that voter's rosters.

**Fix.** Such a voter has had no part in that vote, and never will. So for the vote on rosters it counts as heard, with an answer that vouches for nothing. A liar could give that answer anyway.
A voter without a proof also confirms the older versions that its peers follow, since each may have been left with another. Between two voters, one follows the other's unvoted roster, as no rival can commit without it.

| also considered | why not |
| --- | --- |
| Until it is current, a node takes any roster that the governors have signed, as 0.2.0 did. | A liar could give a withdrawn proposal to a member that upgrades late. |

**A loss that this would have opened.** The three now learn of the revocation, and may fetch the committed batch only after that. By the old rule they would have called it late, and set it aside. [That rule has changed](bug-upgrade-reopens-revocations.md#a-second-fix).

**Tests.** `UpgradedRosters.…`, `UpgradedBackups.…`.

**Cost.** None.

## An old end

An ordinary quorum could close a stream under 0.2.0. Once the other voters had confirmed the roster before it, that one needed the recovery quorum. They refused it, and waited for good.
Our first test of that failed for another reason: its governors had no valid quorum.

The stricter rule protects commits, and 0.2.0 made none. So an upgraded node judges a peer's roster by the old rule until it has seen a commit. The voters then vote on it as on any other, and their signatures prove it to all who come later.

| also considered | why not |
| --- | --- |
| Let no confirmation count as a vote. | An ordinary quorum could then give up commits, until the feature level is raised. |

**Tests.** `AnOldEnd.…`.

**Cost.** An ordinary quorum keeps that power for the seconds of an upgrade. If the others go on by `declare-current`, the late node's roster loses unless it names the voters' own end.

## Stores of 0.1.0

Neither this fix nor [the one for old revocations](bug-upgrade-reopens-revocations.md) worked on real stores of 0.1.0. The upgraded network never started, and a thief's batch committed.
Both ask which roster the disk had, and only 0.2.0 began to note that in its state. The tests had put it there by hand.

A disk that has run without noting it now takes the version of its stored rosters. The roster file would not do: it may be newer than the disk.
If the first start crashes between storing a newer file's rosters and storing its state, the next takes those for the disk's own.

**Tests.** `AnOldEnd.OfTheFirstReleaseLetsItStart`, `UpgradedRevocation.OfTheFirstReleaseIsNotReopened`.
