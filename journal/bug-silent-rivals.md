# Rivals that had removed each other reported no conflict

**Found by** a developer, on real processes, while following a tester's lead that such rivals cannot be overruled.

**How it showed.** Two rosters of one version each removed the other side's members. All four nodes served, and none reported a conflict (But 23). One side did not hear of the roster that overruled it either.
`overrule` said only that a roster needs a member.

**Cause.** A node wrote to a former member only in answer, so neither side ever began.

**Fix.** Once a lease, a member tells each former member whose stream is not closed which roster it has. No removal is ever undone, so `overrule` needs a newcomer here, and now says so.

**Tests.** `RivalsThatRemoveEachOther.…`, `Overruling.NeedsANewcomerIfTheRivalsHaveRemovedAllMembers`.

**Cost.** An expelled member that is dead is dialled, and logged as `dial_failed`, until its stream is closed.

## What is left

If both sides have also closed those streams before they can talk, they stay silent. To cover that, every node would have to go on dialling all who have ever left. `KnownIssueOfRivalsThatRemoveEachOther.…` shows it.
