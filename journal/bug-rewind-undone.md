# A dead ledger's commit undid a rewind

**Found by** an outside test of the limits that the manual admitted.

**How it showed.** A ledger was killed while its last commit's packets were being lost. Its restored successor rewound the consumer. The dead process's kernel then sent the commit again, and all nodes trimmed what was unread.

**Cause.** A commit may always move forward, and nothing ordered it against a rewind. A removal had the same hole.

**Fix.** After a rewind or removal, only the connection that asked, and younger ones, may commit that consumer (`api/rewinds.h`). Any other gets `UNAVAILABLE` and a GOAWAY, so a living client connects again and a dead one cannot.
A generation in the request was rejected, since released clients send none. Refusing only the first late commit would not do either: several may be on their way.

An outside test of that fix found a second way: a commit that waited inside the node for votes was tried again after the rewind. It is now dropped.

A third went through nginx, which opens a connection for each call. So our libraries now also send a fence, which they fetch just before, and which each rewind, removal and start changes.

**Tests.** `BehindASlowProxy` in `tests/shipping/proxy_test.py`, `tests/shipping/consumers_test.py`, and `Consumer.IsNotMovedAfterARewindOrRemovalByACommitThatAwaitedVotes`.

**Cost.** One retry for another process that shares the name. One more round trip to the node for each commit.

## What is left

Behind a proxy, the node cannot tell the late commit of a client without a fence from a new one.
The two requests are equal, and both come on a new connection. To refuse all such commits after a rewind would stop the released clients for good. `test_nor_does_one_without_a_fence` is expected to fail.
