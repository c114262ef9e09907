# A stand-in keeper called itself stalled, and refused `Seek`

**Found by** an outside test of the core.

**How it showed.** One keeper was down. While the next in rank fetched the backlog, it failed its health check, said `stalled`, and could not find a time among batches that it had always held.

**Cause.** A trim that is taken back is a hole in the copy. Health counted every hole, and did not see the mender's progress. `Seek` gave up at its first probe into a hole.

**Fix.** Health leaves out what is fetched only for others, and a shrinking hole counts as progress. `Seek` probes on either side of a hole.

**Test.** AStandIn.IsNotStalledAndSeeksWhileItFetchesTheBacklog (gone with [the keepers](watermarks.md)).

`Seek` still says `UNAVAILABLE` if the time may lie in the hole. After a restart the node counts as catching up until the hole is filled, since the store no longer knows why it is there.
