# A member released its orphans' sequences

**Found by** an outside test of the core.

**How it showed.** A member returned after the retention with 200 orphans. Within seconds all others erased the 80 committed batches that had taken their places. Its reader got `TRIMMED`, and no copy was left.

**Cause.** A release names a sequence, and no history. A node whose copy ended below the proposed checkpoint could not compare the two, and released all that it had synced.

**Fix.** A node releases only what it knows to be committed. Signing and erasing had that rule already.

**Test.** `Orphans.ReleaseNoneOfTheBatchesThatHaveTakenTheirPlaces`.

**Cost.** A member that is far behind releases its backlog from one of the voters' milestones to the next.
