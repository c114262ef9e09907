# Halts and crashes that were gone, or never there

**Found by** outside tests of release 0.2.0, and by readers of its code. Epochs and boundaries had since removed these causes.

| | how it showed | why no more | test |
| --- | --- | --- | --- |
| B79 | One block under a retired key gave a sound stream's readers `DISPUTED`. | A boundary says where the key ends, and that fault is never sent. | `Retirement.GivesAThiefNoWayToHaltACopyNorToAlarmItsReaders` |
| B103 | After a rotation, a void block from a backup halted an honest stream. | Blocks of different epochs are no fork. | `LostBlock.IsDroppedThoughAKeyThatPromisedIsRetired` |
| B105 | A stream stopped at a genuine block of a producer that was revoked later. | The boundary's hash proves that block. | `AWipedNode.…`, `AHolderWithoutALease.…` |
| B109 | An origin whose stream had forked and whose log was lost said `recovering` for good. | It answers `too_old`. | `AHaltedOrigin.SaysThatItCanNeverTellOnceItsLogIsLost` |
| B101, in part | A node on a fork's losing branch could read no cut. | It takes the committed branch. | `ForkAfterACommit.LeavesTheHolderOfTheLosingBranchWithTheCommittedOne` |

Two suspicions did not show when we tried them: `DamageAtTheOwnFloor.StopsNoStart` and `Departure.LeavesNoStreamThatANewMemberCallsStalled`.

Suspected crashes were checked only by reading:

| suspicion | finding |
| --- | --- |
| Resuming a consumer can throw. | That look-up is gone. |
| Look-ups in the roster are unchecked. | [One crashed `doctor`](bug-b81-doctor-passes-without-a-key.md). The others take ids from the roster, which forgets no member, or follow a check. |
| A cut's check outlives the backend. | It reaches the backend only on threads that the server stops first. |
| Jobs read a `Context` that changes. | They use only its three fields that never do. |
