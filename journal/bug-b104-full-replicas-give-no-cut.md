# B104: a full disk stopped all cuts, and nothing said why

**Found by** an outside test of the admitted limits.

**How it showed.** Another program filled the replicas' disk before the node's first commit. It saved and committed, but `GetCut` timed out, and blamed the voters.

**Cause.** A cut waits until its tips are in the record of commits. That had no file yet, and its writes failed in silence.

**Fix.** A node sets room aside for that record at its start, and whenever a member is added. A cut that has waited a lease for the disk fails with `UNAVAILABLE`, and says so.

**Tests.** `DiskTrouble.ThatSomethingElseFillsBeforeTheFirstCommitStopsNoCut` and `DiskTrouble.ThatKeepsACutFromBeingRecordedIsNamed`.

**Cost.** About 200 bytes of the disk for each member.

The new job changed the simulator's timing, and seed 103 then met a gap in the oracle. It demanded that a block be mended of which no member had an intact copy, since that lay in a stream that was to be erased after its retention.
The usual rule for such a block now applies there too.
