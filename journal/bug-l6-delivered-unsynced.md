# L6: ledgers read what was not synced

**Found by** the outside review of 88358b7.

**How it showed.** Every ledger read a batch. Then the power failed, the origin's disk did not come back, and another batch got that sequence.

**Cause.** A replica was offered as soon as it was appended, and synced up to a second later. The origin offered its own stream once a peer had
*received* it.

**Fix.** A node offers others' streams as far as it has synced them, and its own as far as a peer says that it has. The `Syncer` begins a
sync as soon as a replica grows, on a thread of its own, so that it queues behind neither appends nor the origin log's disk. What comes during one sync shares the next,
and two begin no closer than a 32nd of the largest round trip ([more among many members](bug-thousand-syncs.md)). A note confirms only what is offered.

**Tests.** `ALedger.HasReadOnlyWhatOutlivesAPowerLossAndOneDisk`, at the origin and at a peer. The fault simulator has the rule "only synced batches delivered".

**Cost.**

- Every delivery waits for one sync of the replica store, which is two `fsync`s: the segment and the manifest. Under load it also waits for the sync under way, or the pause:
  9 ms where the largest round trip is 300 ms. The flow simulator does not model this.
- A busy node syncs that store up to 32 times in a round trip, and no longer once a second. A disk that cannot sync now stops delivery at its node.
- In `tests/costs`, hand-overs to threads rose from 2.05 to 2.34 for a batch with a block of its own, and from 0.102 to 0.115 for a small one. Allocations rose by 3%.
  Wake-ups, datagrams and an idle second are as before.
- The note has lost its field `received`.
