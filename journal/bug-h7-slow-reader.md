# H7: a slow reader never got past a large batch

**Found by** the outside review of 88358b7.

**How it showed.** Behind 20 Mbit/s, a subscriber was cancelled again and again at a batch of 16 MB. And SIGTERM did not stop a node while a reader's socket was full.

**Cause.** That batch alone spent the subscribers' budget, and any write that then took a second counted as stalled: gRPC told us only when a whole message had left. Its shutdown waited for that too.

**Fix.** [Our own connections](bug-s4-clients-exhaust-memory.md) see every byte leave. A reader is cancelled only if the budget is spent and it has taken less than 64 KiB in two seconds. The budget is now larger than the largest batch,
so one slow reader holds up nobody. Stopping gives open calls 0.1 s, and then closes their sockets.

**Tests.** `SlowClient.GetsTheLargestBatchAndHoldsUpNoOtherReader` and `SlowClient.WithAFullSocketDoesNotKeepTheNodeFromStopping`. In the reproductions the batch now arrives in 7 s, and the node stops in 0.4 s.

**Cost.** The subscribers of the smallest node may hold 12 MB more. Two slow readers that are both inside a largest batch keep the others waiting until one is through, where they used to be cancelled.
