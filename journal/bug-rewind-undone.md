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

Behind a proxy, no rule in the node can protect a client that sends no fence. Take two runs in which no new batch comes, a consumer is rewound from 4 to 2, and somebody then reads batches 2 and 3.

1. That reader is the restored ledger, which commits 4. The node must store that and trim, or a full disk is never freed.
2. That reader is another program, or the ledger crashes before it has stored them. The dead ledger's commit of 4 arrives. The node must do neither.

The node gets the same bytes on the same new connections at the same times, for as long as one likes. So every rule fails in one of the two. These were weighed against the released clients, and not built:

| rule | how it fails |
| --- | --- |
| Refuse such a commit once, so that only a living client repeats it. | Several can be on their way, and proxies repeat too. |
| Store it, but trim nothing until some commit passes a batch that is younger than the rewind, which no dead ledger can have read. | On a full disk no such batch can come. The released example ledger rewinds with every commit, so it would stop its network for good. A reader by name would still skip. |
| Take it only over batches that the node has served since the rewind. | Run 2. And a commit that skips batches on purpose would be refused for good. |
| Refuse it for some minutes after a rewind. | The node cannot see a proxy, so every released client would stall after a rewind, and a longer delay still gets through. |

`test_nor_does_one_without_a_fence` is expected to fail.
