# A roster that just fitted stopped every node once it was committed

**Found by** reading the check of a roster's memory, in 0.7.0 before its release.

**How it would show.** A proposal within a few kilobytes of a node's memory limit passed `roster apply`. The voters added their signatures, and a boundary for each revocation. Then it no longer fitted, and every node with that limit stopped.
A proposal that a node found in its file at a start was not checked at all.

**Fix.** Wherever a roster can still be refused, the check counts the most that the voters can add. A node that starts with such a file logs an error, and does not put it to them.

**Tests.** `RosterMemory.AProposalThatIsLetInStillFitsWithTheVotersSignaturesAndBoundary`, `ManyProducers.ThatTheLimitCannotHoldAreNotProposedFromTheFileAtAStart`.
