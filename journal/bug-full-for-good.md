# A full replica disk was never trimmed, and waypoints outgrew their record

**Found by** a tester of the core.

**How it showed.** One of three members filled its replicas' disk. The governors shortened the retention, as the guide says, and nothing was ever trimmed.
With a short retention throughout, a member that came back after 600 MB filled its 40 MB and stayed there.

With 500 producers that number their batches by the clock, and one member down, an origin could no longer store its memory, and saved nothing until it was restarted.

**Cause.** An origin could propose only its waypoints, which it notes at the end of its log, sixteen in a retention and at most 32 in all. A full member that
had not reached the oldest could never confirm it, and so never got the room to reach it. And each waypoint held every producer's numbers, in a record of at most 16 MiB.

**Fix.** An origin can make a checkpoint of any point, by a walk from its floor through its log. It does so for the point that all members have passed, once its proposal has
been out of somebody's reach for a lease. And waypoints keep their numbers only up to 256 kB in all; the others get them by a walk when they are proposed.

**Tests.** `AFullMember.GetsRoomByAFloorAtWhatAllHavePassed`, `Trimming.GoesAsFarAsAConsumerHasReadThoughNoWaypointLiesThere` and `Waypoints.OfManyProducers…`.

**Cost.** A walk reads what it then proposes to trim, 4 MB at a time. None is made while all keep up and the numbers are small. While a member or a consumer is
more than a retention behind, the stream gets a floor about every lease, and not every sixteenth of the retention. A full member catches up by one diskful in each lease and retention.
