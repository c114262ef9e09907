# S4: a client exhausted a node's memory

**Found by** the outside review of 88358b7.

**How it showed.** In three ways, against a limit of 192 MB. Calls that were cancelled at once, which need no role, took the node to 1 GB in 4 s.
A request with two payloads kept the room of the first, and was charged for the second. Readers that never read their sockets were cancelled and
their charge was given back, but their connections kept the responses.

**Cause.** The second was ours. The others lay inside gRPC 1.51's server, which queues calls, resets and written bytes without a bound that can be set, and shows
nobody its connections. So we counted what we had handed over, and not what was held.

**Options.** Accepting sockets ourselves and giving them to gRPC caps their number, but under TLS we would still see no frame. A proxy before gRPC sees them,
at the price of two more copies, three descriptors for each client and a second HTTP/2 parser. We used gRPC's server only to move bytes, and the lab already
spoke gRPC through nghttp2. **Chosen:** `api/serving` does the same for the node, over OpenSSL. It also mends [S5](bug-s5-idle-connections.md),
[S10](bug-s10-one-request-freezes.md), [H7](bug-h7-slow-reader.md) and [S11's reload](bug-s11-reload.md). Clients still use gRPC's libraries.

**The rule.** Whatever a client makes a node hold or do is charged to it, at its true cost, until it is freed or done. [The numbers](../docs/api.md#what-a-client-can-make-the-node-hold) are in the API's page.

| for every call | where it is charged |
| --- | --- |
| its connection | a seat (`seats`), until the descriptor is closed |
| the session's tables, and refusals and acknowledgements that are not read | counted in nghttp2's allocator; the excess, to a budget (`connection`) |
| the thread's time for its frames | the connection's credit, by deficit round robin (`connection`) |
| the call | a slot of its method and client (`router`). A `Reply` keeps the slot, so cancelling frees nothing while work is queued |
| request bytes | the stream's window, which is a promise of memory; a larger request is charged whole before it may go on (`inflow`) |
| response bytes, and the blocks that they keep alive | the method's outbox, until the socket has them or the connection is gone (`outflow`) |

| call | what else it causes, and where that is charged |
| --- | --- |
| `Submit`, `SubmitStream` | The inbox until the engine has the batch, then the waiting room. The request is read by hand, and the payload is copied unless it is nearly all of it. Unwritten outcomes, to the outbox. |
| `Await` | Its slot for as long as the engine keeps it, which is a quarter of a second after it is cancelled. |
| `Subscribe` | Blocks that are read, to the outbox from the reading on. An unpacked cursor on its way, and tables for members that the roster lacks, to the cursors' budget. |
| `Fetch` | One read in its turn; the whole block, to the subscribers' outbox. |
| `Commit`, `RemoveConsumer` | Its slot until the change is confirmed; a large cursor, to the cursors' budget. |
| `Describe`, `ListConsumers`, `WaiveMembers`, `GetRoster`, `GetCheckpoint`, health's `Check` | One job of the engine, under its slot. |
| `ApplyRoster` | The same, and one parse at a time of at most 80,000 values. |
| `GetPosition` | One block, while an API thread reads it. Only for operators. |
| `GetStatus` | A share of one job, after which the engine rests. |
| health's `Watch` | Four jobs a second, under its slot. |
| reflection | One request of 512 bytes at a time. |

**Siblings.** Going through the calls found four more: cursors that name tens of thousands of unknown members, a roster of nothing but tables (460 MB), millions of unknown fields
in a batch's request, and outcomes that pile up unread after their batches have timed out together.

**Tests.** `Flood.OfCancelledCallsOfEveryKindTakesNoMemory`, `Flood.OfTinyBatchesInHugeRequestsKeepsOnlyTheBatches`, `Flood.OfReadersThatNeverReadTheirSocketsLeavesNoResponsesBehind`,
`Flood.OfCursorsThatNameUnknownMembersIsRefusedInTheEnd` and `Flood.OfTablesInARosterIsNotParsed`. All judge by the resident size. The three reproductions now peak at 27, 41 and 89 MB.

**Cost.** No format changed. We keep some 2,000 more lines, and link nghttp2 in place of CivetWeb. A single `Submit` of over 16 KiB takes one more round trip to its node, and a
fifth `SubmitStream` has a window of 64 KiB. A client that submits and subscribes on one connection has both on one thread.

One node's CPU time, in seconds, in three runs of `tallyrun submit --lines` and `tallyrun tail --raw` on a busy machine:

| | before | after |
| --- | --- | --- |
| saving 200 batches of 1 MB | 0.90, 0.90, 0.94 | 0.93, 0.87, 0.79 |
| sending them five times | 0.76, 0.83, 0.94 | 0.79, 0.73, 0.74 |
| saving 20,000 of 500 bytes | 0.99, 1.00, 0.99 | 0.87, 0.88, 1.02 |

**Seven more faults** turned up in the new server, and each is mended.

| what | fix | test |
| --- | --- | --- |
| A client with a full socket could send 256 KiB past each stream's window, since nghttp2 only queues a reset. | Such a frame ends the connection. | `Flood.OfFramesBeyondTheirWindowsIsCutOff` |
| Cancelled `Await`s filled the engine's 16,384 waiters for ten minutes, so everybody's were refused. | The engine drops a waiter whose caller has left, and reads no log for it. | `Flood.OfCancelledAwaitsLeavesTheEngineRoomForOthers` |
| The oldest stream of a connection always went first, so a subscription kept receipts and other answers waiting. | Streams take turns. | `SlowClient.GetsAnAnswerBetweenTheFramesOfItsOwnSubscription` |
| A transfer counted as stalled while it waited for others on its own, busy connection. | It has 30 s while they move. | `SlowClient.MaySendItsLargeRequestsOneAfterTheOther`, `SlowClient.MayReadItsLargeResponsesOneAfterTheOther` |
| Any request of HTTP/2 was taken for a call, also one that a page in a browser can send. | It must have gRPC's content type. | `Flood.OfRequestsThatAreNoGrpcIsRefused` |
| Protobuf wrote a line for each request with a malformed text, past the log's limits. | It is silent while it parses. | `Flood.OfMalformedTextsWritesNothingPastTheLogsLimits` |
| A connection that closed just after moving to another thread could end its calls on the first, while the second ran them. | They end where it closes. | None: it was read, and never seen. |

## The bounds together

**How it showed.** Each bound held alone, but not their sum. With a limit of 192 MB, five members whose clients all sent, repeated, read and fetched batches of 16 MiB took one node to 256 and 260 MB.
With a limit of 64 MB, three honest members reached 210 MB.

**Causes.** The shares added up to 85% of the limit, and left nothing for the largest batch, of which one fits into every queue. A client's batch could sit in four of them. The scrub of each store, and every thread that served a repair,
read a whole block that nobody counted. And a node that had grown threads never gave freed memory back, although its limit had not grown.

**Fix.**

- The first 128 MB of the limit are not shared out. The default is that much higher, so its queues are as large as before.
- A large batch keeps its charge at the API until it is answered, whichever queue it is in. `Fetch` and the subscribers have one budget, and `Fetch` waits its turn where it was refused.
- The scrub checks a large block in pieces. Large blocks that are read for repairs take turns, and their room in the cache is made first.
- Near the limit, `node/purger` has the allocator give back what is free.
- A limit below 192 MB is refused. **64 MB cannot be kept:** an idle node has 28 MB, and P16 lets any member send 16.8 MB. Even with an allocator that kept nothing, saving two such batches one after the other took 78 MB, and receiving three took 73.
  The test that asked for 64 MB was therefore replaced by one at the least limit, with more clients and with members.

We also tried to shrink the API's budgets whenever the resident size came near the limit. That did no better, since members fill their share after the clients have, and it let one slow reader stop all others.

**Tests.** `Flood.ThatFillsEveryBoundAtOnceStaysWithinTheLeastLimit` allows 192 MB of the least limit, and peaked at 147 to 165 in six runs. Without the purger it took 212, and with the queues sharing the whole limit too and the other remedies off, 250 and 255.
`Damaged.ScrubbingFindsItAnywhereInALargeBlock` guards the new scrub.

**Two faults in this fix,** found by a second reader.

- A block is charged only once it has been read, so each thread that reads could hold one more. With a limit of 192 MB, readers of
the largest batches took a node with 32 threads to 179 MB, and one with 128 to 568. A node now has at most one thread for each 32 MB of its queues' memory, whatever `threads` or its
links ask for; the defaults are far below that. The test is `Flood.OfReadsOnManyThreadsStaysWithinTheLeastLimit`.
- 128 MB were too few. A largest batch can be in some nine places at once: arriving, sealed, in each store's cache, gathered, joined, read for a client, copied for it, and read for
  a member. The test above came to between 141 and 178 MB, and with a member's questions and two threads a node took 214 and 220 MB of 192. Now 192 MB are set aside, and the least limit is 256 MB, with the same queues. That node then took 210 and 217 MB.
  With 440 clients' connections and a flood from outsiders as well, it took 224 MB among five members and 230 among ten; at a limit of 384 MB, 307 among eight.

**Cost.** A configuration with less than 256 MB no longer starts. Any other that sets `memory` has smaller queues than before, as if it had set 192 MB less. Below about 330 MB, one slow sender of a largest batch keeps other
large batches waiting, and one slow reader of such a batch all other readers.
