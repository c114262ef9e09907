# Bugs that new seeds of the fault simulator found

**Found by** the fault simulator.

These were not on the list at 88358b7. Most came with the fixes of other bugs, and some showed only once the simulator drew void rosters, closed streams and retired keys.
Each test was seen to fail without its fix. A seed replays only with the build that found it. [The sweeps](fault-simulator.md#sweeps-after-311cbd6) are listed elsewhere.

| seed | what happened | cause | fix | test |
| --- | --- | --- | --- | --- |
| 27010659 | **A node delivered its own batch, which only it had synced.** | A start that waits took the last note of a voucher, although the survey had compared an earlier one with the log. The peer had meanwhile stored another history. | The survey keeps how much each peer holds together with the answer that it compares. | `Liar.CannotMakeAWaitingStartDeliverItsOwnBatchWithAnotherHistory` |
| 28010405 | **An innocent stream was halted.** | An origin that had appended its first block, and not yet saved it, set an empty seal against a waived holder's. An empty seal names the first member. | It names a fork only once it has saved. | `LateHolder.HaltsNoOtherStreamWhileTheOriginSavesItsFirstBlock` |
| 28008557 | **A named cursor went back in silence.** | The disk was an old copy, and the only peer that knew better had been wiped or removed. Nobody showed anything newer, so there was no recovery, and only a recovery counted its witnesses. | So does any start that cannot prove its disk to be the last. | `Consumer.DoesNotGoBackWithAnOldDiskBecauseItsKeeperWasWiped` |
| 78 | A void removal left a member without witnesses. | Without a key in its roster it sent unsigned attestations, and its peers kept those. | It keeps to the last that it has signed. | `VoidRemoval.DoesNotCostTheRemovedMemberItsWitnesses` |
| 28050353 | A consumer that had been in time was told that it came too late. | A crash lost what the node had inherited of the releases, and by then the voters had released more. | A hold is confirmed only once that is stored. | `Consumer.IsConfirmedAfterAWipeOnlyOnceWhatIsInheritedIsStored` |
| 28051642 and many more | A closed stream never reached its end, and nobody was told. | After a write had failed, the node fetched nothing from the expelled member until a write succeeded. | It tries again. | `ClosedAhead.ArrivesOnceDisksThatWereFullHaveRoomAgain` |
| 28073829 | Nor did it if its origin had been expelled in the middle of a start. | The fence of that start held back the blocks that the governors had named. | What is proven to lead to the named end passes. | `ClosedAhead.ArrivesAlthoughItsOriginWasExpelledInTheMiddleOfAStart` |
| 28081412 | Damage in a closed stream stayed, although the expelled member had those bytes. | Only the stream's end was asked of it. | So is damage. The store proves it by hash. | `ClosedAhead.DamageIsMendedFromTheExpelledMemberIfNoOtherHasThatPart` |
| 28053086 | The thief of a retired key kept a stream from those who had lost it, and its origin from recovering. | The trace to the named block went forwards, so whoever supplied one step could lead it astray. | It goes backwards, each step proven by its hash. | `RetiredKey.GivesItsThiefNoWayToKeepTheTrueHistoryFromThoseWhoHaveLostIt` |

**Cost.** No format has changed.

- A node that starts after a loss of power, while so many peers have lost their disks, are new or were removed that a majority has no witness, now doubts its named cursors, and `(lost)` holds trimming.
  Among three members one such peer is enough. A waiver counts as the operator's word that the disk is the last.
- The first commit after a wipe waits for one more write.
- Backwards, a block's beginning is found by its length and header. A producer can imitate those in a payload, and sixteen imitations end the trace at that block.
  The stream then stops with the usual error, and the governors name that block, and then the one before.
