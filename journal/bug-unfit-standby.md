# A node gave way to a standby that could not take over

**Found by** an outside test of [a fix that we undid](bug-b211-failed-replicas.md#a-fix-that-we-undid), which left two leads. Both were real.

## An unfit or replaced node counted as a standby

**How it showed.** A node whose replicas had failed, but which still saved, fell silent for a standby with a full disk. It became `replaced`, and the member saved nothing until a person acted.
Beside a node that was `replaced`, and so would never take over, it fell silent for two leases again and again.

**Cause.** The peers told a node of any other that they had turned away.

**Fix.** A greeting says whether its node is unfit: it is `replaced`, its disk is full, or it would give way itself. The peers tell only of one that is fit. The flag in their notes is the old one, so a node in service on 0.6.0 gains too.

An outside test of that fix found one more kind: a standby whose release cannot follow the roster. The peers now leave that out too.

**Tests.** `SecondNode.WhoseReleaseCannotFollowTheRosterLeavesThePlaceToAFirstThatStillSaves`, `SecondNode.WhoseDiskIsFullLeavesThePlaceToAFirstThatStillSaves` and `SecondNode.GivesNoWayToAFirstThatIsReplaced`.

**Cost.** A node with a dead disk keeps its place from a standby whose disk is full, though that might have made room once it served. Stopping the node still moves the place. Below level 5, a standby on 0.6.0 counts as fit.

## A node took its own stores for another program's files

**How it showed.** A node whose stores had filled the disk gave way, though its standby would need the same room.

**Cause.** The disk's size was the sum of two gauges, which are read at different times. After a burst or a trim, one counted as free what the other counted as used, and the largest sum was kept for the whole run. With the replicas on a disk of their own, every trim of theirs counted so.

**Fix.** The size comes from one measurement of the origin log's disk, which counts the replicas only if they are on it.

**Tests.** `AFirstNodesDisk.…`.

## What is left

An outside test then found the same on a slow disk of 200 MB, where the manifests and carried files took 17 MB. They pass for another program's, and for an eighth of what the replicas have left: `KnownIssueOfOwnFiles.…`.

We reckoned the eighth of the whole disk instead, and undid that. Another test showed that a node whose streams held over seven eighths of a disk of any size then never gave way, which is worse.
The store should count those files as its own. That is not built.
