# Three flaws of a start after trouble with a disk

**Found by** the fault simulator, [with fewer excuses](bug-the-oracles-excuses.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A node lost its replicas, and at once gave a cut without its own stream. | It had held no other member's blocks, so nothing was missed. But its record of commits was gone. | An empty replica store at a node that has run before counts as a lost disk. | `GoneBack.IsNoticedThoughTheReplicasHeldOnlyRecords` |
| A wiped node caught up, and lost power. Beside an absent voter it then refused `declare-current`, and nothing committed. | That it had caught up reached the disk only with the next write, up to a second later. | It is stored at once. | `GoneBack.CostsNoQuorumAfterTheNodeHasCaughtUpLate` |
| The only copy of a node's last block was damaged during its start. Status said for good that it waited for a quorum. | Only the earlier steps of a start looked for damage. | Status names the damage and the remedy. | `RuinedLog.IsNamedByANodeThatWaitsForItsStartToCommit` |

**Cost.** One more sync in a start after a reboot or a lost disk.

**What is left.** Power can still fail during that one sync. Status then suggests `declare-current`, which is refused with the reason.
