# B206: a standby took no roster after a revocation

**Found by** outside tests of 0.6.0.

**How it showed.** A standby was briefed between a revocation's commit and its boundary. It stayed at that roster for good, called the stream frozen, and could not take over once its peers had new keys. A member that was stopped in that gap never returned.

**Cause.** A roster gains the voters' decisions while it is in force, and the next roster's proof counts them. A briefing held only the versions after the listener's, so that proof failed, in silence.

**Fix.** A briefing begins with the decisions under the listener's own roster, as a fetch between members does. It has them also when there is no later version, which ends the false alarm. A listener of 0.6.0 parses them, and takes them together with a later roster.

**Test.** `Briefing.BringsTheDecisionsThatTheListenersRosterHasGainedSince`, which fails without the fix. Both outside scripts no longer show the bug.

**Cost.** While the roster in force has decisions, a node sends them to its own standby every five seconds.
