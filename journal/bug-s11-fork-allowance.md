# S11: a member used up the log's allowance for forks

**Found by** the outside review of 88358b7.

## How it showed

By reading. After a burst of twenty, the log takes one line of each event in ten seconds. A member that kept saying that it held more of a node's stream drew
an `event=fork` every lease, which is more often. The one line about a true fork could then be suppressed.

## The fix

A member's unproven word is `event=dispute`. `event=fork` needs a signature of the origin, comes at most once in a run for each origin and witness, and is
never suppressed.

The other events had the same fault: one member's invalid blocks could keep another's out of the log. So whatever a member can cause again and again
(`invalid`, `dispute`, `roster`, `damage`, `floor`, `jump`) now has an allowance for each member.

## The test

`Log.ReportsAForkHoweverManyCameBefore` and `Log.DoesNotLetOneMembersInvalidBlocksHideAnothers`.

## The cost

Two messages have another event: that word, and the giving up of a damaged end, which is now `event=damage`. A flood by many members at once writes more lines.
