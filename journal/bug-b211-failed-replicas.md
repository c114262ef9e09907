# B211: a node whose replicas' disk had failed kept its place

**Found by** outside tests of 0.6.0.

**How it showed.** With only that disk broken, a node did not give way to its standby, and its ledger got nothing new. In an idle network its status told of no trouble.

**Cause.** Giving way looked only at the origin log. The status told of the replicas only once a block had been refused.

**Fix.** A failed store takes no write until a restart, so either one now makes a node [give way](giving-way.md), and sets `replicas_unwritable` at once.
Its state does not become `disk_failed`: without a standby, that would end its saving too, which needs only the origin log.

**Tests.** The `BesideADisk` tests with failed replicas, and `SecondNode.IsNotNeededForTheFirstToTellOfFailedReplicasAndGoOnSaving`.

## What is left

A replicas' disk that only hangs or is full moves nothing: a standby that must fetch the same streams may fare no better. After SIGUSR1 the standby still waits for a lease of silence.
