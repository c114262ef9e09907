# A node on a lost history released the batches in its place

**Found by** the fault simulator: seed 64270 of 37fd3e2e.

**How it showed.** Half of the members lost their disks, which is beyond the bound, and a stream went on without committed batches. A node that held those released as many of the new ones,
which it had never had. They were trimmed everywhere. If the floor came before that node had halted, it jumped there with a mere warning.

**Cause.** A release names a sequence, and no history. The node compared the origin's proposal with its copy only if that had reached the same *height*, and the new history was an epoch block higher.
Nor did a halt take back what it had released before.

**Fix.** A node that has halted, or whose copy cannot lead to the proposal, releases nothing, and says that it has released nothing.

**Test.** `LostCommit.LetsNoNodeReleaseTheBatchesInItsPlace`.

**Cost.** None within the bound.

## After a loss of replicas

In a later seed such a node lost its replicas, and so had nothing to compare. It repeated its old release, and the new batches were trimmed before it had them.
A node now claims no release beyond its copy or its floor. The test is `LostCommit.LeavesNoReleaseBehindAtANodeThatLosesItsReplicas`. So the next floor waits for it, as for a node that has lost both disks.

## What is left

Until it has halted or seen a proposal, the node still repeats what it had released of the lost history. To close that, a release would have to name a hash.
