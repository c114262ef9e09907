# An old block of a revoked producer could not be fetched again

**Found by** a tester of the operator's tools.

**How it showed.** A batch was delivered to all three members, and its producer was revoked afterwards. Later one member was down, and another lost its replicas.
That one called the block invalid, and the origin saved nothing until the third was back.

**Cause.** Such a block needs the word of a weak quorum, and the origin's was the only one to be had. The member had forgotten that it had held the block itself.

**Fix.** For each stream with a revoked producer, the memory, which is on the other disk, has the last block that the node has synced and would vouch for. What leads to that
block passes, as if the governors had named it.

**Test.** `LostReplicas.AreFetchedAgainThoughAProducerWasRevokedAndOnlyTheOriginIsThere`.

**Cost.** A tip in the memory for each such stream. Where the voters do not answer, the stream is first traced back from there, and so fetched twice.

## Between the last two members

A tester of the operator's tools found that a wiped member of two stopped at such a block of a *former* member, though nobody was away. It waited for the origin's vote, which a former member does not have.
The other member's word now suffices there, as it does for a retired key. The test is `LastTwoMembers.…`.

## What cannot be mended

A member that is new, or has lost both stores, has only the origin's word. A thief with both keys would show it just the same, so it must wait for a voter.
`KnownIssueOfAnEmptyDisk` shows it.

## A holder without a lease

**Found by** a tester of the operator's tools, on real processes. It is open.

A node that waits in a start has no lease, so it takes every block with a reservation. If a revocation comes before its first lease, it never vouches for those blocks. Among three members, the third then gets `INVALID` until the governors ratify.

Nothing that custody hears during a start proves when it was said. So the node sees the same if it was paused, and took a thief's block long after the revocation, and its word must not count.
A new question to the peers, which their answers echo, would prove it, except for a revocation within one round trip. That changes the protocol, and we have not built it. The test is *KnownIssueOfAHolderWithoutALease.…*.
