# B218: stored lists that froze, and a counter that wrapped

**Found by** outside tests of 0.6.0, by reading. Both are real, and neither was tried on real nodes.

## Stored lists

**How it showed.** A node stored no more of one voter's lists of floors. They prove where a copy begins, once voters have lost their disks.

**Cause.** A node keeps two lists of a voter, and replaced one only by a list that is nowhere lower. A voter that restarts never gets back to a floor that it alone had signed in a stream whose member has since left. Two such floors froze both places.

**Fix.** The second place goes to a list that is nowhere lower in the present members' streams.

**Test.** `AVotersFloors.AreStillStoredThoughItNeverGetsBackToSomeOfThem`, which fails without the fix.

## Clocks that drift

**How it showed.** Once two clocks had drifted apart by 36 minutes, a path seemed to have a queue of 71 minutes. At 100 parts in a million that takes 248 days.

**Cause.** The delay was counted from the first probe, in 32 bits of microseconds.

**Fix.** At half that drift the count begins anew. The path then forgets its least delay, which it otherwise keeps for half a minute.

**Test.** `Path.SeesNoQueueOnceTheClocksHaveDriftedByHalfTheTicksRange`, which fails without the fix.

## What is left

The numbers of forwarded messages have 32 bits too. After that many between two members, with no restart of either, the rest are dropped. At twenty a second that takes seven years.
A window that begins anew would let a forwarder replay old messages, so the cure is a longer number on the wire.
