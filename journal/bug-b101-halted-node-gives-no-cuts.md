# B101: a node with one halted stream gave no cut, and was never healthy

**Found by** an outside test of the admitted limits.

**How it showed.** Two of three disks were lost, and one came back with a commit that the stream had gone on without. At that node `GetCut` and `archive` timed out, for all streams.

**Cause.** Health excused a fork, but not this other kind of halt. And every cut named the lost commit, which no other voter signs.

**Fix.** Health treats both kinds alike, and a node leaves a stream that only it has halted out of its cuts. An agreed cut that needs that stream still fails there as a whole.
The halt is now stored too, in a record of the replicas. A start had to find it again, and could not once the others had trimmed that place.

**Tests.** `HaltedAtALostCommit.…`.

**Cost.** Such a node passes a health check. Its alarm, its status and its readers of that stream still tell of the halt.

## A fault in the fix

**Found by** a tester of the fix. Cut readers and the archive at that node now missed the stream in silence.
`ReadCut` there fails with `FAILED_PRECONDITION` for a cut that lacks it, and `archive` reports a fault. It does not archive the lost commit, which no quorum certifies.
