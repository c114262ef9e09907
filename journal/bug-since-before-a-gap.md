# A reader from a time never got past an omission

**Found by** a tester of [omissions](bug-b107-short-copies.md). At a reinstated node, `tail --since` with the present time got `INCOMPLETE`, and no new batch.

**Cause.** A floor carries no time. So `Seek` did not know whether the omitted batches were of that time, and answered with their beginning.

**Fix.** A reader must be told, so `Seek` answers as before. But `tail` says so and begins behind the gap, as it does after a trim. Status names the gap, so that other readers can do the same.

**A wrong turn.** At first the node also recorded when it had omitted the batches, and took any later time to lie behind the gap. That compared two clocks. If the origin's was over a retention ahead, a reader was not told of batches of its time. Now only a block behind the gap can show that, as after a trim.

**Cost.** Until such a block is older than the time sought, a reader is told of a gap that may not concern it.

**Tests.** `AShortCopy.HasATimeLieBehindItsGapOnlyIfALaterBlockShowsThat`, `test_a_reader_whose_time_lies_in_a_gap_is_told_and_begins_behind_it`.
