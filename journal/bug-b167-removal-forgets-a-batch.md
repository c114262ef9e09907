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

## What is left

A disk that nobody has heard from cannot hold up a removal: a site that has been down ever since the failover, a standby on 0.6.0, or a holder that is away throughout. Its node names the batches when it returns.
