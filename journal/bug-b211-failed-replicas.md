# B211: a node whose replicas' disk had failed kept its place

**Found by** outside tests of 0.6.0.

**How it showed.** With only that disk broken, a node did not give way to its standby, and its ledger got nothing new. In an idle network its status told of no trouble.

**Cause.** Giving way looked only at the origin log. The status told of the replicas only once a block had been refused.

**Fix.** A failed store takes no write until a restart, so either one now makes a node [give way](giving-way.md), and sets `replicas_unwritable` at once.
Its state does not become `disk_failed`: without a standby, that would end its saving too, which needs only the origin log.

**Tests.** The `BesideADisk` tests with failed replicas, and `SecondNode.IsNotNeededForTheFirstToTellOfFailedReplicasAndGoOnSaving`.

## A fix that we undid

We let a node give way also once its replicas' upkeep had hung for two leases, or other programs had crowded them out. On real nodes, with a frozen and with a filled disk, the standby then took over.

An outside test then filled the standby's disk too. The first node, which still saved, gave way and became `replaced`. The standby could not store the log, and the member was down until a person acted.
With only its replicas full, the standby kept giving way to the replaced node, for 11 s each time. That is worse than the bug.

The peers counted any node that they turned away as a standby, even one that was unfit or `replaced`. [That is mended](bug-unfit-standby.md).

**Test.** `SecondNode.ThatCouldNotSaveLeavesThePlaceToAFirstWhoseReplicasAreFull`.

## What is left

A replicas' disk that only hangs or is full moves nothing: `KnownIssueOfHungReplicas.…`. A standby now says whether it is fit, but not whether the log would fit its disk.
After SIGUSR1 the standby still waits for a lease of silence, as the manual says.
