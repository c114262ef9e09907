# A wiped origin waited for batches that nobody had

**Found by** the audit's seed 55047, and, for full keepers, by a reader of the trimmer.

**How it showed.** Every copy that was left of a stream began above its floor. The wiped origin stayed `recovering`, and said only that it was fetching. Plain `roster floor` signed the old floor again.
It took the loss of all keepers, or only of the origin: full keepers erase what all have released before the floor follows.

**Cause.** A stream can be begun only at a floor, and only an origin in service raised that.

**Fix.** `Remnants`: a recovering origin asks where the copies begin. If none has its next batch, it fetches the base of the longest, and proposes that. The usual rules make it a floor: a weak quorum signs, and every other member has released it.

If a member still needs those batches, that fails, as it should: a keeper may only be away, and one holder's word does not prove its base committed. Status and the log then name the batches, the holder and the command.
At that holder, plain `roster floor` now gives its base, so every member gets what is left.

**Tests.** Keepers.ThatAreFullAndHavePassedTheFloorLetAWipedOriginRecover (gone with [the keepers](watermarks.md)), `Watermarks.LetAllRecoverFromTheLastDisk`.

**Cost.** A recovering origin asks its keepers a question in each heartbeat.

**Limit.** If the origin is down or removed, no log gives that advice, and it takes `roster floor --at-end`.
