# A restart forgot that the disk had been lost

**Found by** an outside test of the core.

**How it showed.** A voter lost its replicas, and was restarted before it had caught up. `declare-current` was then taken, and two certificates came to exist for one sequence. Its readers were no longer held back either.

**Cause.** That a disk had gone back was known only to the start that noticed it. The standings were stored, but the declaration did not look at them, and raised them all.

**Fix.** The `custody` record and the mark say so until the node is current on every stream, and has stored the commit of all that it fetched.
A declaration is refused while a stream stands behind.

**Tests.** `GoneBack.OutlastsAReboot`, and for the way back `GoneBack.IsForgottenOnceTheNodeHasCaughtUp`.

**Cost.** One field. A restart is no longer a way around the refusal.
