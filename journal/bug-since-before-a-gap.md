# A reader from a time never got past an omission

**Found by** a tester of [omissions](bug-b107-short-copies.md). At a reinstated node, `tail --since` with the present time got `INCOMPLETE`, and no new batch.

**Cause.** A floor carries no time. So `Seek` did not know whether the omitted batches were of that time, and answered with their beginning.

**Fix.** The node records when it has omitted them. They were past their retention by then, so a later time lies behind the gap. For a time that may lie within it, `Seek` answers as before, since a reader must be told. `tail` then says so, and begins behind the gap, as it does after a trim. Status names the gap, so that other readers can do the same.

**Cost.** That compares two clocks, with a retention to spare. If the origin's was further ahead than that, a reader is not told of trimmed batches whose stamps, though not their saving, were after its time.

**Tests.** `AShortCopy.HasATimeAfterItsGapLieBehindThat`, `test_a_reader_whose_time_lies_in_a_gap_is_told_and_begins_behind_it`.
