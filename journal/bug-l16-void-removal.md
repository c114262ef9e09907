# L16: a void removal was not undone

**How it showed.** A node got a roster that removed a member and closed its stream, and then the replacement that voids it. Its readers were still told that the stream had ended.
A replacement that was given to the removed member never reached the others.

**Cause.** The end of a stream was set only for former members, and so never cleared. Of a former member, only requests for the rosters were heard.

**Fix.** Every roster sets or clears the end of every stream. A node that is shown an older roster by a member that sends it no heartbeats replies with its own, and a roster
is fetched from a former member too. It is checked like any other. Such transfers run one at a time and apart from the members', so that an expelled member cannot hold up a roster.

**What is left.** What was done under the void roster stays done: a subscription that it ended must be opened again, and what it ordered to be trimmed is gone.
Among several former members, one that sends without end can keep another from handing over a replacement; giving that to any present member works.
`VoidRemoval.IsUndoneForASubscriptionToOnlyThatStream`, `VoidRemoval.ThatTrimmedTheStreamIsUndone` and `VoidRemovalBesideAHostileFormerMember.*` show these, and are expected to fail.
The fault simulator draws no void roster.

**Tests.** `VoidRemoval.ThatClosedTheStreamIsUndoneForReadersToo` and `VoidRemoval.IsUndoneByAReplacementThatTheRemovedMemberIsGiven`.

**Cost.** A former member can make a node fetch and check one chain of rosters in a lease. No format has changed.
