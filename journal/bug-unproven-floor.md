# An unproven floor

After all disks but one were lost under load, some streams never went on. Their origins saved nothing, and only `roster floor` helped.

## How we knew

`tests/audit run --seed 911 --only wipe_all_but_one` showed it in one of two runs. Eight engines on a simulated clock, with staggered starts and a wipe at 20 different moments, showed it at 5.
One of those had these floors in the last disk's lists. A weak quorum is three.

| voter | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7, which is left |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| height of its floor | 107 | 123 | 103 | 113 | 113 | 117 | 103 | 127 |

Three floors had reached 117, so voter 7 trimmed to there. A wiped node believes a tip that three name, and a voter also its own. Only voter 5 could begin, which made two.

We had guessed that a holder must keep the lists by which it took each floor. It had them. No three lists had ever named that tip, since voters sign at different moments.

## Options

| | why, or why not |
| --- | --- |
| Trim only to tips that a weak quorum names, and keep those lists | Under load that may be rare. It needs several lists of each voter, on the disk and on the wire. |
| Let a voter believe its own floor, even above the others' | Whoever has stolen its key could make it skip. The lower voters would still be stuck. |
| Trim only as far as every voter's floor | One dead or hostile voter would undo the longest lag. |
| **Trim as far as a quorum's floors, or to a tip that a weak quorum names** | Chosen. It changes no format, and needs no more members than an announcement does. |

Then a weak quorum of the voters at least have a floor between the copy's beginning and the height that a weak quorum has reached. They begin at their own, and repeat that height, which proves it to all.
Two more things were needed.

- A voter repeated only what it had seen commit, and too few had the stream for that. Now a weak quorum's floors on its copy show as much.
- A wiped node asked a random peer for each list, ever less often. After a minute some still lacked their own. It now mostly asks a voter that claims the floor.

| the engines | moments of the wipe | stuck |
| --- | --- | --- |
| before | 20 | 5 |
| with the new floor, and asking the claimant | 30 | 1 |
| and repeating by the floors | 30 | 0 |

`TheLastDisk.LetsAllRecoverThoughTheFloorsWereMoving` keeps three moments that failed. The price is that a batch may stay for up to a round longer.

## Status called such a stream empty

The episode then wipes the last disk too. All voters now had the same empty copy, so each was current, and `serving`. A node whose copy ends below a weak quorum's floors now says that it is behind.

## Floors of a lost history went on counting

The fault simulator's seed 1555 then showed an early trim, beyond the bound. Every copy of a stream was lost, and its origin was declared to begin again.
The old floors had counted while the copies were empty, and what they had reached never fell. So the new blocks of those heights went before an absent member had them.
A node now counts afresh once its copy contradicts the floors of a weak quorum. Seed 9101390 then showed a copy that outgrew those floors between two ticks, so the block at their height is compared too: `FloorsOfALostHistory.…`.

## Three more ways to lack a proof

**Found by** the fault simulator's seeds 9000987 and 11001341 of 0.6.0. Each left a node without a stream until `roster floor`. None changes a format.

| cause | fix | test |
| --- | --- | --- |
| A voter that has restarted may sign more of one stream while it is still lower in another. That list counted for a trim, but was kept only until the next, and never stored. | A holder keeps and stores it beside the highest, and serves the two in turn. | `AListThatIsHigherInOnlyOneStream.…` |
| Of two or three voters, the last disk may be the only one whose floor lies on its copy. | None of three may lie, so one voter's tip is believed, up to the height that a weak quorum has reached. | `TwoFloorsThatDiffer.LetTheVoter…` |
| Two founders' floors stood at different tips, and waited for two newcomers, who waited for two that agree. | Where floors stand still without a proof, the voters that are ahead name the lower tip in place of their copy's beginning. | `TwoFloorsThatDiffer.LetNewcomersBegin` |

We had guessed that 9000987 was the second, and so found that one by reading. Counting only the highest lists for a trim would have been simpler than keeping two. But a voter that was once ahead alone might then never count again.

## What is left

Voters repeat once in a round, which is 45 minutes by default. A node whose own floor is of no use can wait for a few. A third list that is higher than neither of the two is still not stored. A last disk that 0.5.0 has trimmed is as before.
