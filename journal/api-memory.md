# What a client can cost a node

Since [S4](bug-s4-clients-exhaust-memory.md) we no longer use gRPC's server. What is said of its limits here is history.

**The problem.** A node has one memory limit, its clients may be slow, stuck or wrong, and a large node sends 1.8 GB/s
to its ledger. The load program is in commit `4781ba0`; the bounds are listed in [docs/api.md](../docs/api.md).

**Subscribers pull.** A queue for each subscriber has to drop, block or grow. Instead a subscriber is only a position.
It gets its next response when the socket has taken the last, from the stores if it has fallen behind. Forty subscribers
that never read, beside one that read 300 MiB, left the node's peak at 67 MB.

One response each is still too much with 256 subscribers and 16 MiB batches, so they share a budget. A budget alone
would let the stalled starve the healthy. When it is spent, those who have stalled for a second are cancelled; they lose
nothing, since they come back with their cursors.

**Producers are always read.** Leaving batches in the socket would be backpressure for free, but there they would wait
with no deadline, and the plan would not see the demand. And the API must not refuse a batch itself when it is short of
room: the batch may be the retry of a saved one, which only the engine knows. Where the API has to say no, it says
`UNAVAILABLE`, which means "unknown", and never `RESOURCE_EXHAUSTED`.

**Payloads are not copied on the way out.** The generated code would copy each into a message and again into gRPC's
buffer. `run_encoding.cpp` writes the few bytes of framing by hand and lends the socket the block itself; a test holds it
to the generated code's meaning. We did not build the copying version. On the way in there is one copy, from gRPC's
pieces into one buffer. Three runs of one node on memory-backed disks, on a machine busy with other work:

| batches | saved | sent to subscribers | the API's threads, in cores |
| --- | --- | --- | --- |
| 1 MB, three subscribers | 312, 303, 1,130 MB/s | 935, 909, 1,694 MB/s | 0.55, 0.49, 1.28 |
| 512 bytes, one subscriber | 42,658, 49,088, 56,323 a second | all | 0.47, 0.48, 0.51 |

No thread of the node was busy in the two slow runs with large batches; they probably waited for [gRPC's window](full-rate.md).

**gRPC's own limit on a message is not enough**: the node grew to 92 MB while a client sent a message of 600 MB, though
the limit is 17 MiB. What stops it is the resource quota. Our first test of this proved nothing, because its hand-made
client ignored flow control and was cut off for that; both are tests now. Twenty-four clients sending 16 MiB each at once
were all served, at a peak of 193 MB.

**Nor is the quota.** That last test then went over its 256 MB in one run of ten on a busy machine, with up to 302 MB. gRPC cancels calls only some time after
its quota is spent. Returning freed memory at once did not help (195 to 272 MB in 24 runs, against 207 to 244). But gRPC takes in only the beginning of a request
that nobody reads, so now two calls of `Submit` read at a time: 163 to 188 MB in 24 runs, and a little sooner.

**Not solved.** The bounds are not fair shares, and idle connections are not counted. Whoever can reach the API is
trusted not to lock the others out.
