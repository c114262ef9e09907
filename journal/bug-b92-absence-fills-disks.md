# B92: an absence filled every disk, and a return takes a diskful at a time

**Found by** the lab's `long-absence`, and by the outside review of 88358b7.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| While one member was away, every node's replicas grew at the full rate. | One kept block held a whole file, which it shared with other streams. | Such files are [compacted](compaction.md). | `MostlyPinned.GivesBackTheRestOnceTheDiskFills` |
| A member that lacks more than its disk holds catches up by one diskful in each retention. | A node keeps each batch for a retention from when it got it. | **Open.** A fix cost readers without a name their batches, and [was undone](bug-h9-full-disks.md#what-is-left). | `KnownIssueOfASmallDisk.…` |
