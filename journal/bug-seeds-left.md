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
| 200193 | A removed member loses its replicas, and doubts its consumers' positions. | [Mended since](#the-36-seeds). |
| 201211 | With a limit of 64 kB, the multicast holds 4 kB more than that and one block. | We guessed that a node's own chunks count twice. They do not, and [a like seed](#the-36-seeds) had another cause. |
| 201877 | An origin dies while it starts from an old disk, and a voter is wiped. Its tail never commits. | That is [an unfinished start](bug-tail-waits-for-a-start.md#what-is-left). |

## The 36 seeds

Of the seeds 1000000 to 1014999 and 1100000 to 1111999 of b5f7ec21, 36 failed. All replay on 52983205, and each was traced there.

### Mended

| seeds | cause | fix, and its test |
| --- | --- | --- |
| fourteen | A cut went back, or a certificate was refused. | [Their own entry](bug-removed-members-cut.md#fourteen-more-seeds). |
| 1103249, 1106248 | A member was removed just after a restart. It was current, but had yet to hear the voters about its consumers. Only the standing "intact" counted as proof of its disk, and "current" did not. | A disk that was proven at the start stays so. `AMemberThatIsRemovedWhileStarting.…` |
| 200193, from above | A removed member lost its replicas. One standing covered both disks, so it doubted the positions on the other. | Its own stream's standing now depends on the origin log alone. A voter's does not, since it can catch up. `ARemovedMembersConsumer.KeepsItsPosition…` |
| 1009164 | The multicast made room for a block, and then added 5 kB of parity to it. | Parity is left out where it does not fit. `OneRelay.ParityFollows…` |
| 1007246 | A wiped origin had appended its fetched log, but the sync found no descriptor. No peer sends those blocks again, so nothing synced them, and it stayed `recovering`. | It repeats that sync, as it does for its own blocks. `Unreadable.AWipedOriginWhoseFetchedLog…` |
| 1105315 | A wiped origin waited for a keeper's word on its log below the governors' floor. Its only peer was suspended, and so no keeper. | It waits only if some peer is not suspended. `AWipedOriginWhoseOnlyPeerIsSuspended.…` |
| 1014370, 1106984 | Beyond the bound, a release or a copy of a lost history counted for the batches in its place. | That is [B44](bug-b44-void-copy-counts.md#one-rule-for-releases-and-copies). Its fix changed the traces, so these seeds cannot confirm it. |
| 1111705 | A wiped node took a hostile origin's early floor. The one honest member that had the batches was cut off. | A false charge: that is limit 35, whose text now names this case. The oracle counts it only if no honest member with a copy had been undisturbed for a lease. |

### Open

| seeds | cause | why it stays |
| --- | --- | --- |
| 1004265, 1005781, 1008398, 1011231, 1106268, 1109586, 1111607 | An origin died or stood still in a start, and too few voters remembered its last commit. | That is [an unfinished start](bug-tail-waits-for-a-start.md#what-is-left). See below. |
| 1000687, 1013402, 1104077 | One voter was dead, and others were wiped. One of those became current, and was restarted: while still `recovering`, or 90 ms later, before it had stored that. It then counts as lost again, so no quorum can catch up. | The error is on the safe side, and status names the remedy, which is to remove the dead voter. A disk that is still recovering must not pass for intact, or its consumers' old positions would. |
| 1106188 | A wiped voter lost power before it had caught up on a closed stream, and a second of three voters was away. `declare-current` was refused. | That is limit 30. The story takes a node that serves for one that has caught up. |
| 1102164, 1105401 | Beyond the bound, one stream had no intact copy, so a handover could not end. A node that remembered its end took no promise from those that had forgotten. | The governors' floor is the remedy, but the simulated ones sign it only after progress. We did not try it. |
| 1109038 | Beyond the bound, a removed member's stream stayed frozen beside damage. | It is like 60471 above. |

**Two ideas for the unfinished start, neither built.** A voter could repeat the votes that it had cast before its promise. But we read the faults of four of these seeds, and in each the voters had since rebooted or lost disks.
Or a voter could join v − q + 1 others that vote for the tail, since every proof has one of them. But one of those may lie, and a quorum of them needs no help.
What remains is for the voters to agree that a dead origin's prepare has lapsed, as they do when it is removed.

## After those fixes

Of the seeds 2000000 to 2003999 of 431882eb, three failed. Sweeps of 621a69ff and the build before it were stopped early, past 3005742 and 3000629, and four had failed.

| seed | what happens | outcome |
| --- | --- | --- |
| 3000629 | Within the bound, a node halts a true stream after a liar's removal. | [Mended](bug-removed-liars-word.md). |
| 3005742 | A stream is closed just at its origin's floor, and its cut leaves it out, though it has that seal. | Mended: `ARemovedMember.KeepsItsStreamInCuts…`. |
| 2003649 | It fails with the words of 1007246. | Not traced. It came before that fix. |
| 2000965, 3005683 | They fail with the words of an unfinished start. In the second, the origin's log is damaged for good. | Open. The first was not traced. |
| 2001408 | Four of six voters' replicas were rewound, and the origin's log is damaged. Its stream stays frozen after a revocation. | Open, like 60471. |
| 3005200 | Among sixteen voters, an epoch block is larger than that seed's largest block. | Like 110248: no real node can be set so. |

## Seeds of 0.6.0

They are from 11000000 on, of that release and of builds just after it. Of about 10,000, by the processor time that they took, 13 failed, and four are open. Of the last 3,500, one failed.

| seed | what happens | outcome |
| --- | --- | --- |
| 11005838, 11006340 | An origin dies in a start, beside voters that have lost disks. | Open: [an unfinished start](bug-tail-waits-for-a-start.md#what-is-left). |
| 11001341, 11002814, 11006476 | Newcomers or wiped nodes find no floor that two voters name. | [Mended](bug-unproven-floor.md#three-more-ways-to-lack-a-proof). |
| 11010623 | Of two members, one sends garbage, and the other doubts its disk. | Open, like 102274. A signed counter would mend it, and change the wire. |
| 11021139 | A voter's log is damaged in a batch that nobody else has. Nobody becomes current on its stream, so a handover does not end, and another member cannot start. | Open, like 1102164. Its status names the remedy. It might answer as if it had lost those blocks, as it does for others' streams. |
| 11001514 | A member loses its replicas, starts, and only then hears of its removal. It doubts its consumers' positions. | Mended: `AMemberThatIsRemovedWhileStarting.KeepsThemAlso…`. |
| 11000189, 11000550 | An origin forks, and another voter loses its disk, among two or four. A commit is forgotten. | A false charge: those are two faulty voters. The oracle now counts a forker as a liar, on its own stream only. |
| 11000024 | A reinstated member calls a hold too late. | A false charge: the oracle missed a suspension of a member whose removal was signed, but not yet in force. |
| 508, with the order | A node sends a block whose sync had failed. | A false charge: its next start had synced it, on a disk that the oracle did not watch. |
| 11000657, and 493 with the order | Two liars forge a floor. | The simulated governors had removed a dead member first, and left two liars among six. They now keep to the bound. |
| 11002458 | The story finds no running member. | It had taken nodes that an operator had just stopped for nodes that lack nothing. |

## New seeds on 0.7.0

Of 15,000 seeds from 12000001 on, twelve failed, and 61% met a stated limit. None lost a batch, or had two ledgers read different ones.

| seeds | what broke |
| --- | --- |
| 12004860, 12005696, 12007462 | A member doubts a sound disk. In the first two, one of three members sends garbage, and 0.6.0 fails them too. |
| 12003267, 12005423, 12007546 | A start, or a cut, does not end after the storm. Not traced. |
| 12010135, 12013541 | A reader stays a batch or two behind the others. Not traced. |
| 12007429, 12008565, 12012366 | A log is not trimmed. Not traced. |
| 12008592 | A consumer is told that it comes too late, and the simulator finds no cause. The member was on a rewound disk, and had been suspended and reinstated. Not traced. |
