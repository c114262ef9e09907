# B85: a reinstated member never got another batch

**Found by** an outside test of absences and full disks.

**How it showed.** After a suspension, the node kept its old copy for a named consumer that was never offered the end of it.

**Cause.** The voters have trimmed those blocks, so they can neither call them committed nor sign a cut of them.

**Fix.** The node waits only until its consumers have passed what it knows to be committed. That came with committed reading by default.
A cut that lies beyond the gap is now `OUT_OF_RANGE`, where it was `UNAVAILABLE` for ever. Its ledger can read the rest by subscribing, and the node goes on once it commits a later position.

**What is left.** The node does not go on by itself past committed batches that a ledger of cuts has not read, since that would erase them. `GetCut` at that node times out meanwhile. To do both, a copy needs two extents, which it [has since got](bug-b107-short-copies.md). An archive [reads those batches by itself](bug-archive-waits-for-a-certificate.md).

**Tests.** `AStrandedTail.BelowTheFloorIsNotKeptForAConsumerThatCanNeverReadIt` and `AStrandedTail.EndsTheWaitOfALedgerThatReadsCuts`.
