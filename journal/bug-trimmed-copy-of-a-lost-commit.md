# A node that had trimmed a lost commit did not halt

**Found by** the fault simulator: seed 645 of a build between two commits.

**How it showed.** Seven of eleven members lost their disks, which is beyond the bound, and a stream went on without committed batches. A node that had delivered those, and left them to the keepers,
raised no alarm. It stored no more of the stream, or later jumped to the other history's floor with a mere warning.

**Cause.** `Branches` asked the voters only about copies that hold some block.

**Fix.** It also asks about the end of an empty copy, if that is its commit point and the next block does not fit.

**Test.** LostCommit.HaltsANodeThatHasLeftAllOfItToTheKeepers (gone with [the keepers](watermarks.md)).

**Cost.** A few questions a second, while such a stream is stuck.
