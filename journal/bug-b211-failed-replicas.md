# B211: a node whose replicas' disk had failed kept its place

**Found by** outside tests of 0.6.0.

**How it showed.** With only that disk broken, a node did not give way to its standby, and its ledger got nothing new. In an idle network its status told of no trouble.

**Cause.** Giving way looked only at the origin log. The status told of the replicas only once a block had been refused.

**Fix.** A failed store takes no write until a restart, so either one now makes a node [give way](giving-way.md), and sets `replicas_unwritable` at once.
Its state does not become `disk_failed`: without a standby, that would end its saving too, which needs only the origin log.

**Tests.** The `BesideADisk` tests with failed replicas, and `SecondNode.IsNotNeededForTheFirstToTellOfFailedReplicasAndGoOnSaving`.

## Replicas that hang, or are crowded out

The first fix left these two out. A node now also gives way once its replicas' upkeep has hung for two leases, or they have taken no block for two thirds of a lease and other programs have taken an eighth of their disk.
A store that the streams themselves have filled moves nothing, since the standby would need the same room.

**Tests.** `SecondNode.TakesOverFromAFirstWhoseReplicasHangButNotIfTheyAreOnlySlow` and `SecondNode.TakesOverFromAFirstWhoseReplicasOtherProgramsHaveCrowdedOut`.

**Cost.** A disk that stalls for two leases and then recovers now causes a failover.

## What is left

After SIGUSR1 the standby still waits for a lease of silence, as the manual says. A node that was started on a disk that was already filled cannot tell who filled it, and stays.
