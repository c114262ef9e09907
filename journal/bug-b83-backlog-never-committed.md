# B83: a member that had missed more than a diskful never caught up, if its ledger read committed batches

**Found by** an outside test of absences and full disks.

**How it showed.** Among thirteen members, the one that returned filled its disk once. Its ledger got nothing, so nothing was trimmed.

**Cause.** It learned of commits only from a weak quorum that still had the block, and four keepers are none.

**Fix.** Voters keep milestones: some of the tips that they have trimmed. That came with committed reading by default, and [B84](bug-b84-no-cut-of-a-backlog.md) made them finer.

**Cost.** The disk must hold one step of every stream, which is at most a 32nd of the backlog.

**Test.** `AKeptBacklog.IsReadThoughItIsLargerThanTheDisk`.
