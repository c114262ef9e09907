# B182: a new reader at a node that is cut off gets old batches

**Found by** outside tests of 0.6.0. **Open:** two fixes were built, and undone.

**How it showed.** `tail --from new` began at once at a node that had been cut off for half a minute, and later printed all that the others had committed meanwhile. A node that was paused did the same.

**Cause.** A node that has once caught up is sure of a stream's end without a report of the voters.

Each fix passed the outside script, and then let a reader miss batches in silence. That is worse than old batches.

| option | what a tester of the fix found |
| --- | --- |
| The reader waits until the node is in touch, and the voters then say how far the stream had been committed at the time of the call (f1c3073e). | A waiting reader has no cursor, and the time of its call is only in the node's memory. After a restart the libraries called again, and missed batches. |
| The reader is placed at once, at the node's own ends, and calls again with a reading of the node's clock. Once in touch, the node asks the voters about that moment, and moves the cursor on (50ad494e). | The node's machine was paused, clock and all. The moment then seemed too recent. |
| The same, but the reader times the outage (d83c0ff9). | The reader ran on the paused machine too, as it must without TLS. It missed 10 of 11 batches. The pause was a SIGSTOP with a preloaded clock, and no real virtual machine. |

**Test.** `KnownIssueOfANewReader.…`, expected to fail.

## What is left

No clock on the node's machine can time an outage. A voter could say for how long it had not heard the asker, and the reader would keep its early place if that is longer than the node thinks. The second design is otherwise sound, as far as it was tested.

A reader has no cursor until some node has answered it. So if its node is down, or stops again while it is starting, "new" counts from the call that is answered, and the reader misses what came before. That was only read.
A node that is starting also asks the voters by its own steady clock, so by the code a pause of its machine just then has the same effect.
