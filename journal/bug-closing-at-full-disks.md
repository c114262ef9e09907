# Closing a stream at a node whose disk is full

**Found by** a tester of the operator's commands.

**How it showed.** A member's stream filled the others' disks, and it was expelled. Only `roster close --trim` could make room, and every node refused that for not being ready.
The other way round, a node whose replicas alone were full counted as ready, and `close --trim` there ended the stream before batches that the others had delivered.

**Cause.** The commands took "can save" for "has the stream". Neither follows from the other.

**Fix.** A node that is `disk_full` or `not_replicated` may be asked, if it hears a majority. One that cannot store the others' streams is believed about an end only with `--shorten`,
by which the governors give up whatever lies beyond.

**Test.** `ExpelledMemberBesideFullDisks`, on real nodes.

**Cost.** If all disks are full, the operator must find the node that has the most.

## Retiring a key there

**Found by** a second reader of the fix.

`roster retire-keys` still believed such a node, and retired the key before batches that a majority held. Their readers got `DISPUTED`, and a member that lacked them `INVALID`.
It now needs `--shorten` there too. Test: *Retirement.IsNotNamedByANodeThatCannotStoreTheStream…*.
