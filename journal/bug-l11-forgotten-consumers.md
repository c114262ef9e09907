# L11: a wiped node forgot its consumers in silence

`(lost)` and the witnesses have since given way to [attestations that a quorum stores](consumers-by-quorum.md), which closes the open cases below.

**Found by** the outside review of 88358b7.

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

**A witness may lie.** One witness in each majority was too few: a hostile one shows an older note, and if the other keeper was wiped too, the consumer was
taken for new. Each majority must now have more witnesses than the roster may have hostile members, `(n - 1) / 3`:
`ConsumerBesideALiar.IsNotForgottenIfOneKeeperIsWipedAndTheOtherLies`. No smaller number will do. To the node, that run looks just like one in which
all are honest and there was no consumer. Always failing closed would be simpler still, but every replaced disk would then stop all trimming until an operator acts.

**What that costs.** Among four, five or seven members, one peer that is waived, wiped too, lately removed or lying now leaves the node with `(lost)`. Among six it takes two, and among
sixty eleven. The node still recovers and saves by itself, and no governor is needed.

### What cannot be mended

Among five, restore an old copy of a disk, wipe one keeper of its later note, and let the other show the earlier one. The node then hears just what it hears after a loss of power
on its current disk, if one hostile member pretends to be wiped. It cannot doubt in the first run without doubting in the second, and no member may make a node doubt a current disk (But 14).

### What is left

**Found by** a second reader of the fixes, on real processes.

If one roster more than doubles the members, the newcomers that start first get `(lost)`, although their disks were only just formatted. Too few of that roster's members have run before to be witnesses.
Nobody trims until an operator removes it at each, which breaks P29 and loses nothing: `Growth.ThatMoreThanDoubles…`. [The commands now refuse such growth](bug-silent-rivals.md#both-had-trimmed-those-streams). In the engine's test network it happened from 1 member to 3, 2 to 5, 3 to 7, 4 to 9 and 5 to 11, and with one newcomer fewer in none of them.
We have built no fix.

### A peer that was wiped before

**Found by** the last check of the promises, with seeds 35006 and 35201. It is open.

**How it showed.** Among three, one member lost its disk, and another its power 3 s later, or 10 s in the second run. That one's disk was current, but it listed `(lost)`. This breaks P34: But 14 admits it only of a disk that is lost *during* the loss of power.
It costs errors and trimming until an operator acts, and no data.

**Cause.** A wiped peer is a witness again only once it has stored an attestation that the node made *in service* (`Fences::keep`). After a loss of power among three, both peers must be witnesses (`Recollection::would_know_of_old_disk`).
So what counts is not when the disk was lost, but whether the peer has heard the node serve since. In the first run the node had been killed before the peer was back. In the second the peer was back for half a second before that kill, and was cut off.
In the engine's test network, half a second in touch was enough, and a peer that stayed down left the doubt after any of the gaps that we tried, up to 10 s.

**Test.** `KnownIssueOfAWitness`, which is expected to fail. No fix was tried. By reading, the node hears just what it would hear on an old copy of its disk, whose later commit only that peer had kept.
