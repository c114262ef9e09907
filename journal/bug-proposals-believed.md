# A hostile origin's bare word moved releases, doubts and blame

**Found by** an outside test of the core, with one hostile member among real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A returning member skipped committed batches that three honest keepers held. | A made-up proposal had the keepers call their copies astray, and say that they kept nothing. So none objected to an early floor. | Such a copy is still not relied on, but its holder never denies what it has committed. | FalseCheckpoint.CannotMakeAKeeperDenyWhatItHasCommitted (gone with [the keepers](watermarks.md)) |
| That member had its disk, so it should have waited for every keeper. | Its doubt of a new disk ended only at the floor that the origin named, which never came. | After two leases the doubt also ends if no keeper in touch has a higher floor. | `FalseCheckpoint.CannotKeepAMemberInDoubtOfItsDisk` |
| Seconds after a batch, a new consumer came too late to hold it. | Any proposal was released at once. | A node releases once its own retention is over, or a keeper other than the origin has released. | `FalseCheckpoint.HasNothingAnnouncedWithinTheRetention` |
| A member stopped all trimming, and status blamed the honest origins. | It called itself willing, as one does from which an origin keeps its proposal. | That excuse does not count on a node's own stream, nor on a weak quorum of streams. | `HostileOrigin.WhoseWatermarksNameNoTrueBlock…` |

Checking the proposal's seal would have mended none of them, since the origin can sign anything. To release only by the own retention would have the keepers wait a day more for each member that catches up.

**Cost.** A node whose retention ends after the origin's asks the keepers meanwhile. A hostile origin and a hostile keeper together can still have batches released early, but not trimmed.
