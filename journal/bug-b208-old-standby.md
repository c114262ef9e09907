# B208: an old standby locked the upgraded node out

**Found by** outside tests of 0.6.0.

**How it showed.** A standby was left on 0.5.0 when the feature level rose. The upgraded node crashed, and the standby took the place. It could not read the roster, and so never served. The upgraded node came back and stood by for good, while its peers said that all were current.

**Cause.** A node held its member's place by being heard, whether or not it could follow the roster.

**Fix.** A peer that hears a node which lacks the newest roster, and whose release is below that roster's level, lets the member's other node in at once. Its status names the member.
Who holds the place decides only who is heard, and no safety rule rests on it.

**Rejected.** Refusing keys to a node with an old roster would also shut out a sound one that has yet to catch up.

**Tests.** `SecondNode.OnAReleaseThatCannotFollowTheRosterKeepsTheFirstOutNoLonger` and `Diagnosis.NamesAMemberWhoseReleaseCannotFollowTheRoster`.

**Cost.** If both nodes of a member are left behind, they may take the place in turns. Neither could save anyway.

## The level rose without the standby

**Cause.** Nobody learnt a standby's release before it took the place.

**Fix.** The greeting has the level, in bytes that earlier releases leave zero. So such a standby says something after all: it has level 4 at most. The peers tell the member's own node in their notes.
While it waits, no node takes or votes for a roster with a higher level, unless that suspends the member. `status` names it, before and after the level has risen.

**Tests.** `BelowTheHighestLevel.AStandbyOnAnEarlierReleaseHoldsTheLevelBackAtEveryNode`, and the diagnosis's as above.

## What is left

The level can rise while an old standby is down. One on 0.5.0 passes for level 4. The old node itself still says that it will take over, and cannot be changed.
