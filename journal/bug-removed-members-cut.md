# A removed member's cut went back

**Found by** the fault simulator, with seeds 103 and 1956 of 1291d88e, the change that let voters sign for a removed member.

**How it showed.** A removed member gave a cut without a stream that its cut before had had. Its disk had once been full, but had room again.

**Cause.** A full node settles for the tips that the voters still remember, so that its ledger can read on and make room. It counts as full until its next write succeeds, and a removed member gets nothing more to write.

**Fix.** A removed member never settles for a shorter cut.

**Cost.** It gets none once the voters have forgotten its tips, as any other removed member.

**Test.** `Commits.NoCutGoesBackAtARemovedMemberWhoseDiskWasOnceFull`.

## Fourteen more seeds

Of 27,000 fresh seeds of b5f7ec21, eleven broke "a cut never goes back" and three "a certificate is true". They had four causes.

| seeds | cause | outcome |
| --- | --- | --- |
| 1003279, 1013479, 1014128 | A removed member failed back to its first node. It refused claims only on a disk that the mark showed to be old, and this one had merely been told that its member ran elsewhere. A backup behind a reboot passed too. | The gate asks for the standing that a voter needs: intact on that stream. |
| 1005395, 1009190, 1105836 | The stream was closed before batches that its origin had seen committed. The origin confirmed those and certified them, though every check refuses such a certificate. | It refuses what lies beyond the end before it confirms anything, and again before each round of signatures. |
| 1000033, 1000843, 1008516, 1101439, 1105501, 1106713, 1110096 | A stream was closed before an earlier cut. The next cut had just that end, or nothing if the node had trimmed it. The oracle knew only of ends in a member's own entry, and not of those that the voters set. | A false charge: limit 32, or beyond the bound. Whether the end may lie there is judged by "nothing is committed beyond a boundary". |
| 1101425 | A member with a full disk settled for the tips that the voters remember. | A false charge: [the manual](../docs/certificates.md#cuts) says so. The oracle counts it as a limit, if the disk refused during that call and others have trimmed the earlier tip, but not at a removed member. |

**Cost.** After a reboot, a removed member gives no cut and seeks no time until its operator runs `declare-current`. The error says so.
To refuse only on a disk that is known to be old would spare that step, but would let a restored backup answer.

We kept the removed members' cuts, since without them [every leaver's archive fails `verify`](bug-leavers-archive-unproven.md).

**Tests.** `ARemovedMember.…`.
