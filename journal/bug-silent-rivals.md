# Rivals that had removed each other reported no conflict

**Found by** a developer, on real processes, while following a tester's lead that such rivals cannot be overruled.

**How it showed.** Two rosters of one version each removed the other side's members. All four nodes served, and none reported a conflict (But 23). One side did not hear of the roster that overruled it either.
`overrule` said only that a roster needs a member.

**Cause.** A node wrote to a former member only in answer, so neither side ever began.

**Fix.** Once a lease, a member tells each former member whose stream is not closed which roster it has. No removal is ever undone, so `overrule` needs a newcomer here, and now says so.

**Tests.** `RivalsThatRemoveEachOther.…`, `Overruling.NeedsANewcomerIfTheRivalsHaveRemovedAllMembers`.

**Cost.** An expelled member that is dead is dialled, and logged as `dial_failed`, until its stream is closed.

## Both had closed those streams

The sides then stayed silent again. Now a former member is told until its stream is trimmed, which is as long as keys are exchanged with it. Once the stream is closed, dials that fail are neither logged nor counted.
The cost is one dial a lease, from each member to each such former one. The test is `RivalsThatRemoveEachOther.AreReportedOnceBothHaveClosedThoseStreams`.

A tester of the fix let an expelled member come back as a newcomer, at its old address. That node was called in the former one's name, and warned every five seconds that a peer's roster lacked its key.
So those calls end once the stream is closed and a present member has the address. The test is `FormerMember.IsCalledNoMore…`.

## What is left

If the streams are trimmed too, or the addresses given to others, before the sides can talk, they stay silent. A node then sees just what it would if those members had left for good, and their keys and addresses were now strangers'.
Whatever it said to them to show its roster, it would say to outsiders, and for ever. P45 forbids that. `KnownIssueOfRivalsThatRemoveEachOther.…` shows it.
