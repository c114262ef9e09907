# A wiped node that heard only a hostile origin took its early floor

**Found by** the fault simulator, with seed 112398 of a build between commits.

**How it showed.** The node trimmed batches that a member which was cut off still lacked. If it had not fetched them yet, it skipped them.

**Cause.** An origin can collect a weak quorum's signatures before every member has released. A wiped node takes such a floor unless a keeper in touch objects. Once it was cut off from the others, the origin was the only keeper in touch.

**Fix.** It takes no floor on that ground while it hears so few peers that all may lie.

**Cost.** None while a quorum is in touch, since a quorum has more peers than that.

**Test.** `AloneWithALiar.AWipedNodeTakesNoEarlyFloor`, with and without the batches.

## A second way

**Found by** seed 449 of a patched build. Two liars kept a wiped node from getting one of their streams for a lease, and it skipped batches that three honest voters were offering.

**Cause.** A keeper's word that it has a batch was passed over after a lease, however many gave it.

**Fix.** The node goes on waiting while more voters offer its next batch than may lie, unless a weak quorum has taken the floor.

**Cost.** Meanwhile it asks every voter about that stream. Over a path that carries no blocks, it waits where it used to skip.

**What is left.** Limit 35. From thirteen voters on, the keepers alone are too few for that rule.

**Test.** `FalseCheckpoint.DoesNotMakeAWipedNodeSkipWhatHonestVotersAreSlowToSupply`.
