# B182: a new reader at a node that is cut off got old batches

**Found by** outside tests of 0.6.0.

**How it showed.** `tail --from new` began at once at a node that had been cut off for half a minute, and later printed all that the others had committed meanwhile. A node that was paused did the same.

**Cause.** A node that has once caught up is sure of a stream's end without a report of the voters.

| option | |
| --- | --- |
| The reader waits until the node is in touch. | Built (f1c3073e), and undone. A waiting reader has no cursor, and the time of its call was only in the node's memory. After a restart the libraries called again, and missed batches in silence. |
| The request says how long its reader has waited. | A request that lies in the socket of a paused node says too little, and the reader misses batches. If no voter remembers, there is no place to fall back on. |
| **Place it at once, and move it on later.** | Whatever fails, the reader has a cursor that misses nothing. |

**Fix.** The node names its own ends as before. If it is out of touch, or was so or paused within a lease, it marks them as early, adds a reading of its clock, and ends the call.
The client calls again with that cursor, the reading, and how long it had waited *when the answer came*. The difference is a moment on the node's clock that is no later than the first call, whatever was delayed.
Once in touch, the node asks the voters how far the streams were committed then, and moves the cursor on. Another process of that member first answers with its own clock. A node of 0.6.0 ignores all this, and begins at the cursor.

An outside test of the fix paused the node's machine, clock and all, while the node held the second call. The moment then seemed too recent, and readers missed batches. So the node now holds no call while it is away: it answers each with a new reading, and the client times the outage.

**Tests.** `AReaderAtANodeThatIsLeftBehind.…`, and `AfterAnEarlyStart` in `tests/shipping/proxy_test.py`.

**Cost.** Such a reader calls twenty times a second, and gets nothing until its node has been in touch for a lease. It is told why.

## What is left

None of these misses a batch.

- For a lease after the cut the node counts as in touch, so a reader may get the batches of that lease.
- A client that sends no `early` begins at the node's own ends. It would not know to call again.
- So does a consumer that is created there, since its place is stored at once.
- If too few voters have run since the call, nobody remembers it.

`KnownIssueOfANewReader.…` shows the second, and is expected to fail.

A reader has no cursor until some node has answered it. So if its node is down, or stops again while it is starting, "new" counts from the call that is answered, and the reader misses what came before. That was so before, and was only read.
The same exchange could move such a reader *back*, if its client said that it had called in vain. That is left to try.

As at a node that is starting, the voters are asked by the node's steady clock. If that stands still in the last second or so, between the last reading and their answer, the reader can miss batches.
