# After a lost disk, any reader could take a consumer

**Found by** an outside test of the limits that the manual admitted.

**How it showed.** At a wiped node, a second reader committed the ledger's consumer. Its unread payments were trimmed everywhere, and the ledger got `PERMISSION_DENIED`.

**Cause.** The owner was only on the node's disk. The voters kept the name.

**Fix.** Attestations name the owners, each once. Nobody becomes an owner, or is denied, before the node has heard a quorum.
Where a message has no room, owners shrink to a hash. If even that is too much, they count as unknown, and only an operator may use those consumers.

**Test.** `OwnedConsumer.…`.

**Cost.** With certificates, a starting node answers a new consumer with `UNAVAILABLE`. The voters see clients' names.

## The owner was denied

A tester of the fixes restored a node from a backup in which the consumer was another client's. While it started, it went by that disk, and gave the true owner `PERMISSION_DENIED`.
The same wait for a quorum mends that: `OwnedConsumer.IsNotDeniedToItsOwnerOnTheWordOfAnOldDisk`.
