# B87: a wiped or reinstated member never delivered again, because its ledger was ahead of it

**Found by** an outside test of absences and full disks.

**How it showed.** The node filled its disk with batches that its ledger had long read, and refused that ledger's commits.

**Cause.** A position was stored only if the node's own copy reached it, [lest a slip skip batches](bug-commits-that-skip.md). The copy could not grow until the position was stored.

**Fix.** Where a copy lacks room or ends below its floor, a position is stored once a weak quorum says that the stream is committed so far. That of a subscriber who only waits there is stored too.

**Cost.** The hash of such a position is checked only when it is read from, like that of any old one.

**Tests.** `AMemberWithoutRoom.CatchesUpWithALedgerThatCommits` and `AMemberWithoutRoom.CatchesUpWithALedgerThatOnlyWaits`.
