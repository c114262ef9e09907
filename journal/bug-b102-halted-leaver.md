# B102: a node with a lost commit could not leave

**Found by** an outside test of the admitted limits.

**How it showed.** A node came back with six committed batches that the stream had gone on without. Its planned removal waited for ever for the others to hold as much.

**Cause.** A leaver excused only forked streams. And while its lost history was the longer one, it did not even halt: no voter had a block at the height that it asked about.

**Fix.** A leaver excuses halted streams too. A node that is shown a later epoch's seal in the place of a committed block asks the voters about that block, and halts on a weak quorum's word.

**Test.** `LostCommit.OfALongerHistoryHaltsItsNodeWhichCanThenLeave`.

**Cost.** At most one question to each voter in a lease. The seal comes with the members' random comparisons, which take about a second for each member.
