# One lying keeper kept a wiped member from recovering

**Found by** an outside test of the core.

**How it showed.** Among ten members, an origin on an empty disk stayed `recovering` for as long as one keeper of its stream lied. That keeper was the first to hand it its floor, without the origin's signature, and then denied having taken that floor.
A wiped member could be kept off the stream of an origin that was down in the same way.

**Cause.** A keeper that objects to a floor, but supplies nothing, was passed over on either of two proofs. The liar could deny both.

- The origin's signature. A node fetched a floor a second time only from its origin.
- The word of a weak quorum, counted among the four keepers alone. From ten voters on, that takes all four.

**Fix.** No holder's copy is the last word. A node in doubt fetches a floor from each holder, once in a lease, until it has the origin's signature.
No copy may have one that counts, as after a key's retirement. So a weak quorum of all voters that have taken the floor stands in for it.

We did not let that weak quorum overrule a keeper at once. An honest voter among them may itself have been wiped and misled, so the keeper still gets its lease to supply the batches.

**Tests.** LyingKeeper.… (gone with [the keepers](watermarks.md)).

**Cost.** While a node in doubt waits on such a floor, it asks every voter about that stream. A liar can still delay it by a lease.
