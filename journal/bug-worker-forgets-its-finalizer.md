# A producer that a worker's module had made saved nothing

**Found by** an outside test of the clients. Under "forkserver" the worker ended with status 0, and no record was saved.

**Cause.** `multiprocessing` clears its finalizers after it has imported the module.

**Fix.** The producer registers its own again after that.
Leaving `with Pool()` still killed the workers, and with them what had no receipt, [until a later fix](bug-terminated-workers.md).

**Cost.** None.

**Tests.** `test_so_does_a_worker_whose_module_makes_the_producer`.
