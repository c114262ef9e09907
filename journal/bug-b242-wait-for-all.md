# B242, B243: "all" left out a reinstated member, and waited for one that was past the lag

**Found by** a test of [the fix for B191](bug-b191-longest-lag-and-consumers.md), on real nodes.

**How it showed.** With a longest lag of three days, a member was suspended, stopped, and reinstated while it was still down. `submit --wait all` passed without it.
And beside a dead member that was past the lag, the same call waited for a further retention and lag: after each restart of the origin, and at an origin that had saved nothing meanwhile.

**Cause.** The origin's only evidence was that its floor had passed a batch which it had saved during that member's silence, in this run. A suspension makes the same evidence, and that was dropped when the suspension began, not when it ended.

**Fix.** A member's silence counts from its last admission or reinstatement.
Voters already [record](bug-b150-last-blocks.md) where all streams stood when a member fell silent. Once a floor passes a later block of a stream, they name that member in their notes to its origin. An origin believes a quorum, if it has not heard the member since its own start. Neither takes a floor for proof that the member's watermark has reached.

| option | why not |
| --- | --- |
| The origin stores its own evidence. | It may have been down while the member came back and caught up. A standby has none. |
| A floor above the member's watermark. | That is also true of a newcomer, a new disk, and a stopped consumer's node. |

The origin's own evidence still counts, so nothing waits longer beside voters that run 0.6.0.

**Tests.** `LongestLag.KeepsTheWaitForAllForAMemberThatWasPassedOnlyWhileSuspended` and `LongestLag.EndsTheWaitForAllAlsoAtARestartedOrigin` fail without the fix. `LongestLag.KeepsTheWaitForAllAtAnOriginThatMissedAMembersReturn` guards against the first option.
As first written, a voter with a new disk noted the ends of its empty copies, and so took any floor for proof: `LongestLag.KeepsTheWaitForAllThoughNewDisksBeginBelowTheFloor`.

A test of the fix on real nodes found a wrong "all" among three, where one other voter makes a quorum: one that had been away took its own absence for the member's. Until then no watermark was looked at, and the origin believed it against its own evidence: `AVoterThatWasCutOff.…`.

**Cost.** A note has one more extension, which 0.6.0 skips: a byte or two for each member that is past the lag, of 128 at most.

## What is left

An origin that has saved nothing during the absence still waits, for the retention and the lag from its next batch on: `KnownIssueOfAnIdleOrigin.…`.
The first version took a floor in *any* stream, which mended that. But the fault simulator's oracle lets "all" leave a member out only where it lags in that very stream, and seed 1386 failed. The check was kept and the rule narrowed. Whether a member is past the lag as a whole, or stream by stream, is still to be decided.

A member that runs, but has stored nothing for longer than the lag, still holds up "all". So does one of which the voters have no record, as beside sixteen earlier absences, at an origin without evidence of its own.
