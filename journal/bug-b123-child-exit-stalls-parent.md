# B123: a forked child that merely exited stalled its parent's client

An outside test of the clients found it. The parent's next record had no answer after a minute.

**Cause.** The child's hook, its `with` blocks and gRPC's destructors cancelled calls on the shared socket.

**Fix.** In a child, closing an inherited client does nothing, its hook does not run, and it is never freed.

**Cost.** The child keeps that memory.

**Test.** `test_a_forked_child_neither_uses_nor_closes_its_parents_clients`.
