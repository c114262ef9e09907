# Seeds that are not mended

**Found by** the fault simulator. Each was traced.

| seeds | what happens | why it stays |
| --- | --- | --- |
| 62919 of 37fd3e2e | Of eight voters one dies, and two are removed within one handover. Both streams stay frozen. | The five that are left are no quorum of the old eight. That is [several removals](bug-removal-beside-an-absent-voter.md#what-is-left). |
| 60471 of 37fd3e2e | Beyond the bound, a removed member's stream stays frozen, and tentative readers get different amounts of it. | The handover needs every voter, and one's copy is damaged for good. The log asks for `roster close`, which the simulated governors do not sign. `KnownIssueOfARemovalBesideDamage.…` has a like scene. |
| 103931 | Most disks are lost, and with them all keepers of a hostile origin's stream. A wiped node takes that origin's early floor. | Limits 34 and 35, which the oracle does not see here. |
| 102274 | Of two members, one sends garbage. The other doubts its disk, and starts again. | An echo is not signed, and the only other voter must be believed. It costs a start. |
| 110248 | Among seventeen voters, nobody stores an epoch block. | It is larger than the largest block of that seed, whose batches have 27 bytes. No real node can be set so. |
| 112193 | Beyond the bound, a node erases a block of a forging origin above the floor. | Not understood. |
| 112398 | A wiped node is in touch only with a hostile origin, and takes its floor. A member that is cut off lacks those batches. | [Mended since](bug-alone-with-a-liar.md). |
| 645 | Beyond the bound, a node has trimmed all of a lost history that is longer than the new one. It neither halts nor stores, and beside three liars the origin has no quorum. | [Mended since](bug-longer-lost-history.md). |

All but the first two are of builds between commits. In one of those, 13 of the seeds 100001 to 104000 failed. Six broke a rule for cuts that was [stricter than the promise](bug-the-oracles-excuses.md).
Four were bugs, of [cursors](bug-cursor-in-doubt.md) and [starts](bug-small-flaws-of-starts.md).
In a later one, 10 of the seeds 110001 to 114000 failed: one by [a bug](bug-stale-stream-end.md), three that are listed here, and six that we take for false charges of the oracle. Four of those were run again after its correction, and passed.

Seed 61858 of 37fd3e2e was the oracle's [race with the node's log](bug-two-false-charges-of-the-oracle.md): with that correction alone, it passes.
The seeds that failed at 141f985d cannot be repeated on a later build, and were not traced.

## Later seeds

A sweep of b7ec1889 from seed 200000 was stopped early, somewhere past 201877. Three had failed.

| seed | what happens | why it stays |
| --- | --- | --- |
| 200193 | A removed member loses its replicas, and doubts its consumers' positions. | One standing covers both disks, and no voter vouches for a removed member. The error is on the safe side, and no fix was tried. |
| 201211 | With a limit of 64 kB, the multicast holds 4 kB more than that and one block. | Its relay and its dispatcher were both beyond their shares. By reading, a node's own chunks count in both. No fix was tried. |
| 201877 | An origin dies while it starts from an old disk, and a voter is wiped. Its tail never commits. | That is [an unfinished start](bug-tail-waits-for-a-start.md#what-is-left). |

Of the seeds 1000000 to 1000999 on the final protocol, three failed. Their causes are read from the traces.

| seed | what happens |
| --- | --- |
| 1000033 | The governors close a removed member's stream before its commits, at a block that it has trimmed. Its next cut leaves that stream out, where the oracle demands exactly their end. |
| 1000843 | Beyond the bound, the voters end a removed member's stream before its only commit. Its next cut leaves that stream out. |
| 1000687 | Beyond the bound, a wiped origin is declared current. A wiped voter never becomes current on that stream, so the origin stays `starting`. Not understood. |

That sweep went on to 1014999, and from 1100000 to 1111999. Of these 27,000 seeds of b5f7ec21, 36 failed. [Some cuts and a certificate](bug-removed-members-cut.md#what-is-left) were read from their traces. The rest are not traced, so each may be a bug or a false charge. The early trims come first.

| broken | seeds |
| --- | --- |
| no early trim | 1014370, 1106984, 1111705 |
| a cut never goes back | 1000033, 1000843, 1003279, 1008516, 1013479, 1014128, 1101425, 1101439, 1105501, 1106713, 1110096 |
| commits go on while a quorum does | 1004265, 1005781, 1008398, 1011231, 1106268, 1109586, 1111607 |
| progress after the storm | 1000687, 1007246, 1013402, 1102164, 1104077, 1105401 |
| a certificate is true | 1005395, 1009190, 1105836 |
| a cursor is kept | 1103249, 1106248 |
| bounded memory | 1009164 |
| progress after the last resort | 1105315 |
| progress with a minority absent | 1106188 |
| all is still there | 1109038 |
