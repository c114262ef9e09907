# The longest lag did not free a stopped consumer's node, nor end the wait for all

**Found by** outside tests of 0.6.0.

**How it showed.** The governors had set a longest lag, and a consumer was forgotten. The others trimmed, but its own node filled, and stopped storing and voting. Two such consumers among four stopped every commit. And `submit --wait all` waited for a dead member long after the others had passed it.

**Cause.** The lag was applied only to the voters' floors. A node waited for its own consumers, and an origin for every member that was not suspended.

**Fix.** Each applies the lag itself.

- A node passes its consumer where the voters have, if by its own clock or bytes that consumer is past the lag. The floors alone would not do: they also pass a suspended member, whose consumer may be well within the lag. Exempt consumers are not passed. The node counts as left behind until the consumer has caught up.
- An origin stops waiting for a member once its floor has passed a batch that was saved during that member's silence. A floor above what the member holds, or above its watermark, would not do: that is also true of a newcomer, and of a new disk.

**Tests.** `LongestLag.FreesTheNodeOfAStoppedConsumerTooButNoSooner`, `LongestLag.InBytesFreesThatNodeOfOnlyTheOldest`, `LongestLag.EndsTheWaitForAllOnceTheAbsentMemberIsPastIt` and `LongestLag.TakesNothingFromASuspendedMembersConsumerThatIsWithinIt`.

One test demanded the old behaviour; `AnExemption.…` now makes its checks of an exempt consumer. The oracle demanded it too. It now lets a node erase what its consumer holds only if that block is past the longest lag, and lets "all" leave out only a member that lacks such a block.

**Cost.** A consumer that is past the governors' lag can no longer read on from its own node's copy, unless it is exempt. An origin [had to learn that anew](bug-b242-wait-for-all.md) after each restart.

A passed member also erased [the blocks that it never saw committed](bug-b150-last-blocks.md).
