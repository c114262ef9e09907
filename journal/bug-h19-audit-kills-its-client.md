# H19: the audit killed its own client

**Found by** the audit, with seed 807, and traced by the outside review of 88358b7.

**How it showed.** Seed 807 ended without a verdict. A guest's node ran, but its client left no record, and three waits for it ran out.

**Cause.** An episode admitted a guest, waited for its node, and two or three seconds later sent its recorder SIGUSR2 to start a flood.
On an overloaded machine the recorder was still importing gRPC by then. It had no handler, so the signal killed it.
SIGUSR1 and SIGTERM could do the same.

**Fix.** A recorder prints a line once it has its handlers, and `Clients.record` returns only after that line. Members' and guests' recorders all start there.

**Test.** `tests/audit/clients_test.py` starts a real recorder and sends it all three signals at once. Without the wait, the first one kills it.

**Cost.** None to the product. The audit starts its recorders one after another.

## Two more flaws of the audit

- **A whole run could not finish.** Its episodes invited seven guests, and it wired namespaces for six. The latest rounds played a few episodes at a time, and so missed it. There is now room for all.
- **Promise 5 at seeds 201, 202 and 205** cannot be settled. Attempts went unanswered for 45 s while the clients themselves stood still, and those records are gone.
  A recorder now notes each of its own stalls, and a complaint under promise 5 says how much of the silence they explain. They excuse nothing.
