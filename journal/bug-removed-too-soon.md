# A consumer that was removed during a recovery came back as `(lost)`

**Found by** a tester of the clients, on real processes.

**How it showed.** On an old disk `consumer remove` succeeded, and after the recovery `(lost)` stood for that very consumer, so that nobody trimmed. On an empty disk it said that there was no such consumer. That breaks P5, P29 and P32.

**Cause.** The removal went by the disk before the node knew whether that was current, and the recovery then restored what the peers remembered.

**Fix.** Like resuming, it gets `UNAVAILABLE` until the start has settled.

**Test.** `Consumer.IsNeitherRemovedNorDenied…`.

**Cost.** A start that waits for an absent member removes no consumer. It could not confirm a removal before either.

A tester of the operator's tools found a sibling. On a disk from before a member had joined, `Commit` called a cursor with that member `INVALID_ARGUMENT`, until a peer had shown the disk to be old.
It is now `UNAVAILABLE` until a majority has heard the start: `Consumer.ThatNamesAnUnknownMember…`.
