# L11: a wiped node forgot its consumers in silence

**How it showed.** A machine was stolen, and its key retired. Its replacement knew no consumers, so a ledger that resumed by name was new, and
was given its batches again. Trimming no longer waited for it. The same followed when the members that kept the node's attestation were wiped,
waived or removed.

**Cause.** A recovery took the best attestation that it could verify for the whole truth, even if that was none.

**Fix.** `Recollection` decides whether the list is whole. Every majority that may have confirmed a consumer, under the last attestation's roster
or a later one, must have a witness: a member that answered, kept its memory, and showed nothing that cannot be verified. Otherwise the list
is `kAnyConsumer`: `(lost)` holds all trimming, and every unknown name fails with `FAILED_PRECONDITION`, until an operator removes it. That
mark is attested like a name, so it outlives the next disk. If a retired key says that a disk is old, the disk's cursors are doubted too.

**Tests.** `Consumer.IsNotForgottenBecauseItsNodesKeyWasRetired`, and the four that follow it. The fault simulator excuses a forgotten consumer
only where a witness may be false.

**Cost.** An attestation names its roster: one more byte, and another digest. After such a recovery an operator must act before anybody trims,
also if the node had no consumers. Among three members, one peer that cannot speak is enough for that. Whoever holds a member's retired key can
make it doubt its cursors at a start, which costs errors and no data.

**Still open.** A hostile witness can withhold the note. That hides a consumer only if every honest member that kept it is lost too (But 14):
`KnownIssueWithALiar.AConsumerIsForgottenIfOneKeeperIsWipedAndTheOtherLies`.
