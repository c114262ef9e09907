# B169: a confirmed block can be taken for a torn one

**Found by** outside tests of 0.6.0, by reading [one-sync](one-sync.md). It is real, and open.

**How it shows.** Power fails in the seconds after the last save, before the second copy of the manifest is synced. The first copy is damaged, and so is that block. The start then cuts the block off as torn, and warns only of the copy.

**Cause.** What is left on the disk is what a power loss alone can leave, in the middle of a save that was never confirmed. So no start can tell the two apart.

**What is lost.** The block's bytes are gone on that disk either way. A node that has lost power catches up before it votes or saves, so a block that a peer holds comes back. A batch that only its origin had is lost with that disk's damage, and the node does not say so.

| option | why not |
| --- | --- |
| Sync the second copy before confirming. | Tried: the test passes, and `SyncsInARow.…` fails. Each save and each vote takes one more sync, or 20 ms of a commit on cloud volumes. The batch is lost all the same, and three faults still hide it. |
| Sync both copies side by side. | A power loss could tear both, so one damage would lose the manifest. |
| Take every such start for damage. | An ordinary power loss would then leave a node waiting for its operator. |

**Test.** `KnownIssueOfThreeFaults.…`.
