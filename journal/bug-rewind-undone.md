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

## Clients without a fence (B176)

Behind a proxy, no rule in the node can be right in every run for a client that sends no fence. Take two runs in which no new batch comes, a consumer is rewound from 4 to 2, and somebody then reads batches 2 and 3.

1. That reader is the restored ledger, which commits 4. The node must store that and trim, or a full disk is never freed.
2. That reader is another program, or the ledger crashes before it has stored them. The dead ledger's commit of 4 arrives. The node must do neither.

The node gets the same bytes on the same new connections at the same times, for as long as one likes. So every rule fails in one of the two. These were weighed against the released clients, and not built:

| rule | how it fails |
| --- | --- |
| Refuse such a commit once, so that only a living client repeats it. | Several can be on their way, and proxies repeat too. |
| Store it, but trim nothing until some commit passes a batch that is younger than the rewind, which no dead ledger can have read. | On a full disk no such batch can come. The released example ledger rewinds with every commit, so it would stop its network for good. A reader by name would still skip. |
| Take it only over batches that the node has served since the rewind. | Run 2. And a commit that skips batches on purpose would be refused for good. |
| Refuse it for some minutes after a rewind. | The node cannot see a proxy, so every released client would stall after a rewind, and a longer delay still gets through. |

**Fix.** Outside tests of 0.6.0 asked for a refusal where the node cannot be sure. To refuse such commits for good would stop each client that follows that release's documents and repeats a commit until it is taken. So the node asks for a sign of life (`api/signs_of_life.h`).
After a rewind or removal, a commit without a fence that goes beyond the rewind's cursor gets `UNAVAILABLE`, with the advice to upgrade. It is taken if one of these holds:

- It passes a batch that came after the rewind. No dead ledger has read that, and in a busy network it is the usual case.
- The same cursor was first refused at least 10 s ago. A burst of late commits, or a proxy's retries, does not last so long.
- Its connection has shown that already, or made the rewind, also without a fence.

**Tests.** `ACommitWithoutAFence.…`, and `test_nor_does_one_without_a_fence`, which was expected to fail.

**Cost.** Such a client's commits wait 10 s after another's rewind; behind a proxy, each that names only older batches does. A rewind costs the engine one status.

## What is left

Run 2 remains if the dead ledger's commit arrives twice and 10 s apart, or on a connection that a proxy shares with a living client without a fence. The node also forgets the rewind when it restarts, and the member's other node never knew it.

A refusal for good was weighed again, and not built. It would close only the first of those. To close the last, a node would have to take each start for a rewind, and so refuse every commit without a fence until a new batch came. That stops clients that follow the documents of 0.6.0 after any restart of an idle network, with no proxy in sight.
