# H13: a member held up a recovery in spite of waivers, and kept a restarted node unready

**Found by** the outside review of 88358b7.

**How it showed.** A member named blocks that did not exist, once for each claim, and took that back. The recovery never ended, and status named the honest members.
One that was silent whenever the operator looked undid five waivers in a row. One that said it had saved a batch, and never sent it, kept every restarted node at `/readyz` 503.

**Causes.** Three times a bare word could be used again and again.

- A recovery that waits lets its stream spread as far as any member has named. If that proves too much it must claim anew, and ask everybody again.
- Any note ended a waiver.
- A node was ready only once it held what each origin said it had saved.

**The fix.** Each word has a bound.

- After one empty word, a start adopts only what it holds itself. Never adopting a word would be simpler, but an origin that cannot fetch its tail would then keep it from all others.
- A second waiver of a member ends only on proof, a seal or an attestation. A third is final.
- A stream that is still behind after two leases is compared with the other members' copies (`src/engine/catch_up.h`). A node that held as much as a majority was then ready.
  It still does not say that a batch of that stream is missing.

A fourth word was found by reading: an answer's offset was not checked against its landmark, so a liar could make an origin on an old disk hand out a block that had been replaced. The offset now comes from the origin's own log.
The fault simulator found a fifth: a waived liar made a start begin again, which then took its own attestation of a moment ago for proof that its disk was old.

**Found afterwards** by a tester of the fix, on real nodes: two of three that had lost their disks took each other for the majority, and were healthy with 6 of an honest origin's 40 batches (P56).
Where either has lost its disk, a member that is behind itself now does not count while the stream arrives: `Obstruction.IsNotSuspectedBy…`. A `ChainReply` has two more flags for that.
So if, after lost disks, too few have caught up, a hostile origin can keep the others unready for as long as it sends blocks. It [looks just like an honest one](bug-healthy-too-soon.md#what-cannot-be-mended) on a slow link, so the operator must waive it.

**Tests.** `Obstruction.…` and ~~ReplacedBlock.IsNotServedByItsOriginOnALiarsWord~~.

**Cost.** A holder that has been waived twice in one start, and comes back, no longer stops the origin with its first note, but with its seal, a round trip later. A batch that is saved in between forks the stream.
A node could be ready while it lacked batches that only a minority held, [until it asked them all](bug-healthy-too-soon.md#what-only-a-minority-holds).

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
