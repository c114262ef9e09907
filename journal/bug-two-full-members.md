# Two members with full disks stopped each other, and all trimming, for good

**Found by** a tester of the core.

**How it showed.** Two of five members had 40 MB for replicas, and came back after three origins had saved 100 MB each. They trimmed a few rounds, and then stood still, with the retention over and no load.

**Cause.** A floor needs every member. Room went to whichever stream came first, and only what both had was trimmed. So the rest grew, until each was full of a stream of which the other had nothing.
[The earlier fix](bug-full-for-good.md) covered one full member.

**Fix.** A replicated stream grows only while a sixteenth of its own size stays free, as a switch shares its buffer among its queues. The largest stops first, so every full member has some of each.
The tester's case now catches up in three minutes.

**Test.** `TwoFullMembers.CatchUpThoughEach…`.

**Cost.** A seventeenth of the replicas' disk where one stream has nearly all, and a thousandth among sixty equal ones.
The rule is no proof: members that fill small disks with many streams strictly one after the other, in opposite orders, could still lack a common one. Growing one of the disks ends that.
