# Bugs that new seeds of the fault simulator found

**Found by** the fault simulator.

These were not on the list at 88358b7. Most came with the fixes of other bugs, and some showed only once the simulator drew void rosters, closed streams and retired keys.
Each test was seen to fail without its fix. A seed replays only with the build that found it. [The sweeps](fault-simulator.md#sweeps-after-311cbd6) are listed elsewhere.

| seed | what happened | cause | fix | test |
| --- | --- | --- | --- | --- |
| 27010659 | **A node delivered its own batch, which only it had synced.** | A start that waits took the last note of a voucher, although the survey had compared an earlier one with the log. The peer had meanwhile stored another history. | The survey keeps how much each peer holds together with the answer that it compares. | `Liar.CannotMakeAWaitingStartDeliverItsOwnBatchWithAnotherHistory` |
| 28010405 | **An innocent stream was halted.** | An origin that had appended its first block, and not yet saved it, set an empty seal against a waived holder's. An empty seal names the first member. | It names a fork only once it has saved. | ~~LateHolder.HaltsNoOtherStreamWhileTheOriginSavesItsFirstBlock~~ |
| 28008557 | **A named cursor went back in silence.** | The disk was an old copy, and the only peer that knew better had been wiped or removed. Nobody showed anything newer, so there was no recovery, and only a recovery counted its witnesses. | So does any start that cannot prove its disk to be the last. | `Consumer.DoesNotGoBackWithAnOldDiskBecauseItsKeeperWasWiped` |
| 78 | A void removal left a member without witnesses. | Without a key in its roster it sent unsigned attestations, and its peers kept those. | It keeps to the last that it has signed. | *VoidRemoval.DoesNotCostTheRemovedMemberItsWitnesses* |
| 28050353 | A consumer that had been in time was told that it came too late. | A crash lost what the node had inherited of the releases, and by then the voters had released more. | A hold is confirmed only once that is stored. | `Consumer.IsConfirmedAfterAWipeOnlyOnceItsNodeHasTheFloors` |
| 28051642 and many more | A closed stream never reached its end, and nobody was told. | After a write had failed, the node fetched nothing from the expelled member until a write succeeded. | It tries again. | *ClosedAhead.ArrivesOnceDisksThatWereFullHaveRoomAgain* |
| 28073829 | Nor did it if its origin had been expelled in the middle of a start. | The fence of that start held back the blocks that the governors had named. | What is proven to lead to the named end passes. | *ClosedAhead.ArrivesAlthoughItsOriginWasExpelledInTheMiddleOfAStart* |
| 28081412 | Damage in a closed stream stayed, although the expelled member had those bytes. | Only the stream's end was asked of it. | So is damage. The store proves it by hash. | *ClosedAhead.DamageIsMendedFromTheExpelledMemberIfNoOtherHasThatPart* |
| 28053086 | The thief of a retired key kept a stream from those who had lost it, and its origin from recovering. | The trace to the named block went forwards, so whoever supplied one step could lead it astray. | It goes backwards, each step proven by its hash. | `RetiredKey.GivesItsThiefNoWayToKeepTheTrueHistoryFromThoseWhoHaveLostIt` |
| 29111289 | **A newcomer erased its own saved batches,** which no other member had. | Its only elder was hostile, and showed it a floor. It took that on [the elders' word](bug-h10-growth-after-a-trim.md), since only streams that it had *received* counted as held. | Never for its own stream. | `Growth.LetsNoElderMakeANewcomerEraseItsOwnStream` |
| 29023389 | **One liar had an expelled member's last batches skipped.** | The same word. Every *member* held nothing of that stream. | A removed origin must have signed the floor. | `Growth.LetsNoLoneElderSignAwayWhatOnlyAnExpelledOriginHolds` |
| 29001361, 29016160, 29016873 | **A fork was hidden,** or a member gave up batches that its ledger had read. | A recovery under a void roster had gone on without their holder, and its certificate stayed final. | It lapses with that roster. | *VoidRemoval.LetsNoRecoveryHideTheForkWithWhatTheRemovedMemberHolds* |
| 29056614 | **Receipts went on while no peer could store the stream.** | While another stream finished a block on the allowance, every unfinished one counted as waiting for its turn. | Not if its next bytes are being asked for in vain. | `SmallReassembler.DoesNotSayThatAStreamWaitsForItsTurnIfNobodySuppliesIt` |
| 29087377 | A reader that had named no position was told that it came from another history. | The stream was closed below its floor. | It has simply ended. | `Removal.AStreamThatIsClosedBelowItsFloorJustEndsForAReaderOfTheOldest` |
| 29501783, 29504256 | A reader was told of an invalid block before it had the valid ones before it. | Those were not synced yet. | The fault waits for them. | `Validity.IsReportedToAReaderOnlyAfterTheBatchesBeforeIt` |
| none | A stream was still called invalid after its origin, or the governors, had gone on without that block. | Only taking a block cleared that. | So does anything that changes which block comes next. | ~~WaivedHolders.LeaveNoComplaint…~~, *Revocation.IsNoLongerReported…* |
| 29550145 | Or for some seconds after the roster that made the block valid. | It was judged again only after its pause. | At once, if the roster changes that member. | *Revocation.IsNoLongerReportedFromTheMoment…* |
| none | A dispute was reported for a heartbeat after the roster that ended it. | It was judged only at each tick. | And with each roster. | *Retirement.ThatIsMovedPastADisputedBlock…* |
| 29073434, 29171029 | A stream was closed at a block that was never saved, and its readers waited for that. | Status gave as the origin's tip a block whose sync had failed. | Its own tip is what is synced. | `Saving.ABlockWhoseSyncHasFailedIsNotTheTipInStatus` |
| 29028345, 2798 | A large saved block was never sent. | Bytes that nobody could supply kept the allowance of memory for ever. | They give way to it. | `Allowance.…` |
| 29501050, 29504405 | A stream was never asked for. | Unanswered requests for another stream's lost bytes kept its only holder too busy for a backlog. | Those wait as a backlog does. | `Requester.GetsToABacklogBesideAStreamWithManyGaps…` |
| 29516310 | Damage in a closed stream stayed, although every member had that part. | Mending begins at the end of the damage, which lay beyond the stream's, and was lost. | Once mending has failed, the damaged end is cut off and the stream fetched again. That could [erase intact blocks](bug-passing-damage.md), so it was undone, and the bug is [open](bug-short-copy-of-a-closed-stream.md#damage-across-the-end). | `Departure.DamageIsMendedUpToTheEnd…` |
| 30161391 | A reader was told that a closed stream was incomplete just after its end had come. | That was judged only at each tick. | The complaint ends when the copy changes. | `ClosedAhead.IsNoLongerCalledIncomplete…` |
| 30159535 | A node doubted its named cursors after a loss of power, although enough witnesses had answered. | One then played back to it a note that was meant for another member, and the last note counted. | Only an answer to this start replaces one. | `ConsumerBesideALiar.IsNotDoubtedForANote…` |

**Cost.** No format has changed.

- A node that starts after a loss of power, while so many peers have lost their disks, are new or were removed that a majority has no witness, now doubts its named cursors, and `(lost)` holds trimming.
  Among three members one such peer is enough. A waiver counts as the operator's word that the disk is the last.
- The first commit after a wipe waits for one more write.
- Backwards, a block's beginning is found by its length and header. A producer can imitate those in a payload, and sixteen imitations end the trace at that block.
  The stream then stops with the usual error, and the governors name that block, and then the one before.
- A newcomer needs the governors for a former member's floor that has too few signatures, if no copy of it still has that member's own.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
