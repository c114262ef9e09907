# Ratified batches were called invalid

**Found by** the audit, with seed 30226.

**How it showed.** A second after `roster ratify`, six nodes told their readers `INVALID` again. Later the stream stood for 11 s, and they said so a third time, and asked for `ratify`. It went on by itself. That breaks P22.

**Cause.** A node objected a lease after it had first lost an appeal to the voters, unless a whole step of the trace back from the ratified block had been proven since. The first time, that appeal was one from before the roster.

The second time, the trace had left a mark every megabyte, and the blocks that waited did not reach the next mark within an appeal. So the node dropped them, and traced that megabyte again.
All six did so at the only holder, on 40 Mbit/s, and gathered in vain meanwhile. In the test, on 10 Mbit/s, a step got no byte for 6 s on end. That fits the 11 s, though the audit's record does not show single requests.

**Fix.** No node objects while a trace has lately begun or got bytes. Lately is a lease, or ten if a member says that it holds the named block. After eight false steps in a row, only a proven one counts.

We also tried not to gather while a trace runs. The stream was no faster for it, so that was left out.

**Tests.** *RatifiedBatches.AreNotCalledInvalidWhileTheirOnlyHolderIsBusy*, *Revocation.IsReportedAfterAllIfTheRatifiedBlockIsClaimedButNotSupplied*.

**Cost.** If nobody supplies a named block, a liar can put the report off: by ten leases with a word, and by that much again for every 16 KiB of eight false steps. The block is not taken meanwhile.
