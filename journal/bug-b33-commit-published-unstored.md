# B33, B108: a commit was published before it was stored

**Found by** an outside test of the admitted limits.

**How it showed.** Among three, both holders of a committed batch lose their disks, which is beyond the bound, and the stream goes on without it. One of those disks then turns up. Its node had crashed within a second of the commit, so it dropped the batch as an orphan, where it should have halted the stream.
And a node that crashed and then found no quorum did not offer again what it had offered in its last second (B108).

**Cause.** The record `commits` was written once a second.

**Fix.** It is written at once, in reserved room, and readers, `Await` and `status` get only what has been written. Decisions about safety still go by all that the node knows.
The write has its own thread, since the upkeep's also scrubs and compacts, and the replicas' syncs are what votes wait for. Commits that come during one write share the next.

| also considered | why not |
| --- | --- |
| Keep the commit points in the mark. | The node has run on another disk meanwhile, so the mark is that disk's. |
| Halt if the proof has this node's own promise of a lower tip. | That also happens within the bound, to a true orphan on a backup. |
| Always keep the own stream's point beside its log. | Two more syncs for each commit on the disk that receipts wait for. It goes there only if the replicas' disk hangs for a heartbeat, so that this stops no producer. |
| Publish nothing while the disk refuses the write. | A full disk that copies on write would never be read, and so never trimmed. |

**A fault in the fix.** A reader of new batches skipped one at a node whose refill had just ended after a long wait. The gate took the stream for stuck while the commit was being written. `ANewReader.GetsNothingOldAndMissesNothingHoweverLongTheRefillTakes` showed it. Likewise `Seek` named an old end during that write.

**Tests.** `ACommitJustBeforeACrash.…`, `ACommit.…`, `AllPeersDown.ANodeOffersItsLedgerWhatThatHadReadJustBeforeItCrashed`.
Two tests of cuts now stall the new thread in place of the upkeep's, and one of consumers waits for the commit that it took for granted.

**Cost.** Every committed delivery waited for two small synced writes, and for up to 1/32 of a round trip between writes. It is [one write and 1/128 now](one-sync.md). A node has one more thread.
A batch with a block of its own costs a node 4.1 wake-ups and 2.6 hand-overs, so three bounds of `tests/costs` rose by about a quarter.

## A disk that refuses the record

A node still published a commit whose record its disk had refused, so it could forget that too.

It now writes the record beside the origin log instead, and publishes once either disk has it. If the replicas' disk has failed and the other refuses too, it publishes nothing. Such a node stores no new block either, so its readers lose only the last commits until its restart.

**Tests.** `AnUnstoredCommit.…`.

**Cost.** While the replicas' disk refuses, the log's takes one more record in each heartbeat.

**What cannot be mended.** Both matter only beyond the bound, and the ledger then gets `OTHER_HISTORY`.

- A backup from before the commit is the same, byte for byte, as one that holds a true orphan.
- If both disks refuse even their reserved room, the commit is published all the same. Room comes only from trimming, and that waits for the readers: `AnUnstoredCommit.IsReadIfNothingElseCouldMakeRoomForIt`. The store reports a file that it cannot open in the same way.
