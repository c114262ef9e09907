# A read from the stores froze the whole API

**Found by** a tester of the core, and a reviewer of the fixes of S1 to S11.

**How it showed.** A node had the shipped configuration, and a read of its replicas hung. As soon as one ledger read there, `submit` and `status` ran into their deadlines, and `/livez` said 503.
With sound disks, a reader did the same for 10 to 14 s, by 256 subscriptions whose cursors each had to be compared with blocks of 16 MB.

**Cause.** A node with links under 1.25 Gbit/s had [one thread for all calls](api-threads.md), which also read. A larger one read there too, for any subscription that came beside another call on its connection.

**Fix.** The thread of the other calls never reads. Every node has one for readers' connections, and a reader's call that stays behind has its reads done elsewhere (`ReadingTurns`).
Beside the 256 subscriptions, a submitter now waited 0.01 s at most.

**Tests.** `tests/shipping/hung_read_test.py`.

**Cost.** Two more threads in a small node. A subscription beside another call takes two more hand-overs for each response.
A connection that began with a subscription alone is on the readers' thread, so its later calls still wait for reads.
