# A removal dropped a saved batch whose disk was intact

**Found by** outside tests of 0.6.0, and of the work for 0.7.0.

**How it showed.** In two ways.

1. A member's first node gave a receipt while it was cut off, and later ran as the standby. The member left by `leave` and `release`, and its stream was closed without that batch.
2. A member died, and the governors tried `leave` before they expelled it. The voters did not wait for the one member that had its last batch, and was rebooting. Without the `leave` they would have.

**Cause.** A leaver waits for the peers that say they may have its orphans, but nobody spoke for its standby. And the voters took every member that was marked as leaving for one that had finished.

**Fix.** A standby says in its greeting that it has batches which it has not seen committed. The peers that turn it away pass that on as their own flag for orphans, so even a leaver on 0.6.0 waits. They keep to it if the standby falls silent, until the member starts again or loses its second address. A voter spares the wait after a removal only if the leaver's last note was final.

**What failed.** The first fix passed in simulated time and failed on real processes: a node dials as *starting*, and only a lease later as a standby, by when the release was through. So a node that is turned away counts as having batches until it says otherwise.

**Rejected.** A new posture would make peers on 0.6.0 give keys to a standby, so the flag lies in bytes that they do not read. Demanding a word from every second address would stop the removal of each member whose standby is cold, or on 0.6.0.

**Tests.** `StrandedBatch.…`, `AStandbysGreeting.TellsOfItsBatchesOnlyWhereEarlierReleasesDoNotLook` and `AnExpulsion.WaitsForAnAbsentHolderThoughTheMemberWasToLeaveInOrder`.

**Cost.** A standby cannot tell whether its last batches did commit. So one that crashed under load, or runs on a copy, holds up the removal until a failback or an empty disk. A voter that restarts during a planned removal waits up to eight leases for an absent member.

## A late failback

**Found by** an outside test of that fix.

**How it showed.** The standby had stood by for longer than the retention. The failback set its batch aside as `*.lost-*`, and the leaver said that it could be removed. `resubmit` then advised cancelling the leave, for which there was no command.

**Cause.** The handover knew of orphans that wait, and not of those that were set aside.

**Fix.** A node counts the files of its own stream that it has set aside, of either kind. They hold up its handover, and a standby reports them like its other batches, until the operator deletes them. `roster leave --cancel` lets the member save them.
`resubmit --extract` of a log that is in use read only the `*.lost-*` files and exited with 0. It now exits with 1.

**Rejected.** The leaver could save such batches by itself. But they are set aside because a person should decide whether a day-old payment is still wanted.

**Tests.** `ALateFailback.…`, `OrphansAndALeaver.WhoseOwnAreSetAsideHoldItUpUntilTheirFileIsDeleted` and `test_a_log_in_use_may_be_a_standbys`.

**Cost.** Any such file, however old, stops a planned removal until a person acts. So does that of a revoked producer's batch. The leaver's status says what to do.

## An unheard disk

**Found by** reading the first fix. A disk that nobody had heard from held up nothing: a site that had been down ever since the failover, a standby on 0.6.0, or a holder of orphans that was away throughout. `release` passed, and the stream was closed without the batch.

**Cause.** The leaver took silence for an empty disk. We had thought that nobody can know of such a batch. That is so, but the leaver can know whether there may be one.

**Fix.** It waits for every disk that may have one, until that has spoken or the governors give it up.

| disk | may have one if | it is cleared by | or by the governors' |
| --- | --- | --- | --- |
| the other site | the leaver's epoch is past the first era, which every other disk ends | its greeting as a standby, or its last note when it stopped for a waiting standby | dropping the address |
| an absent member | the leaver has rebooted or recovered within the retention | a note in this epoch that tells of no orphans | suspension |

The greeting now has the release's level, so the silence of 0.6.0 is not taken for a word. The leaver believes more voters than may lie. They keep the word for the era, so a restart loses nothing.

| option | why not |
| --- | --- |
| Wait only if this disk has fetched a history that it lacked. | A copy that is up to date fetches nothing, and the first site may have saved more. |
| Clear the other site only by its greeting. | A failback by the manual stops that node, and the removal then waited for no reason. Two older tests showed that flow. |
| Let the peers remember a failover. | They forget it when they restart. |

**Tests.** `AnUnheardSite.…`, `StrandedBatch.IsNotForgottenIfTheNodeThatStopsForItComesBackInstead`, `StrandedBatch.LeavesTheOtherSiteInDoubtAfterAFailbackByACrash` and `OrphansAndALeaver.WhoseHolderIsAwayThroughoutHoldItUpUntilThatReturns`.
`RosterChange.ALeaverStaysAndSavesAgainOnceItsLeaveIsCancelled` runs `roster leave --cancel` on real nodes.

**Cost.** A reboot begins an era too, since it looks like a copy. So a leaver with several addresses that has ever rebooted must run its standby, or have the other addresses dropped. Its status says so.
That word passes only through voters on this release. A leaver that has rebooted or lost its disk within the retention waits for a dead member's suspension.

### Holes in that fix

An outside test on real nodes found two.

| how | cause | fix |
| --- | --- | --- |
| Of three sites, an empty standby cleared the one that had the batch and was down. | The peers keep one word for each member. | It counts only if the member has never had a third address. Our first fix went by the present roster, so the word of a site that had been dropped cleared the rest. |
| A leaver on a snapshot of its disk did not wait for an absent holder. | Only a recovery counted, and a copy that lacks nothing else needs none. We had rejected just that rule for the other site. | The node records when it last started without its mark, in a field that 0.6.0 drops. Our first fix did so when the start settled, and a kill just before that left a mark and no record. |

We found a third by reading. The peers took any new era after a clean stop for the standby's, though the node that had stopped might have come back on an empty disk. A node now says in its notes that it has stood by.

**Tests.** `AnUnheardSite.IsNotSpokenForByAThird` and `OrphansAndALeaver.WhoseHolderIsAwayHoldItUpThoughItsCopyOfADiskLackedNothingElse`.

## What is left

A leaver on 0.6.0 waits only for what its peers have heard. One that was put back on an up-to-date copy while it ran 0.6.0 has no record of that after its upgrade, and waits for no absent holder. Orphans whose holder is away for longer than the retention are set aside there, as they would be without a removal.
