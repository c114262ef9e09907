# B238: the alarm of a roster conflict outlasted its remedy

**Found by** outside tests of 0.7.0, before its release.

**How it showed.** After a split, the members of one side started afresh with the other side's roster. The other side went on reporting the conflict, and refused a planned removal, until its nodes were restarted.

**Cause.** Nothing ever cleared the rival roster.

**Fix.** `Rivalry` notes the rival's members, and strikes each off when it names this node's roster. The conflict ends when no present member is left, and nobody has followed the rival for four leases.

A mere time-out would end the alarm whenever the other side is cut off again. To wait for removed members too would never end it, since they cannot join this side. If one of those speaks again, the alarm returns.

**Cost.** A node names its roster to one peer in a second or so. Among sixty members, the alarm therefore takes some minutes to end.

**Tests.** `ASplit.IsReportedUntilTheLastMemberOfOneSideHasJoinedTheOther`, `ASplit.IsReportedWhileARemovedMemberGoesOnWithTheOtherSide`, and the outside script.
