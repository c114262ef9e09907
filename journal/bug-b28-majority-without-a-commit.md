# A batch that was confirmed as held by a majority lost its place

**Found by** an outside check of the promises, in the episodes behind B27 and B28.

**How it showed.** A majority that was no quorum held a batch, and `Await` said so. Its origin lost its disk, and the stream went on without it, after one more lost disk or a last resort.

**Cause.** Starts and removals protect only commits.

**Fix.** *Held by a majority* and *delivered to all* are confirmed only once the batch is committed too.

**Tests.** `AMajorityThatIsNoQuorum.…`. `Liar.CannotCountAsAHolderWithAnotherHistory` had a majority without a quorum for its scene, and now lets the liar's word decide *all*.

**Cost.** Both levels take as long as a commit, and are not reached while the stream is frozen or no quorum is up.
