# B49: a worker of `multiprocessing` saved nothing, in silence

An outside test of the clients found it. It ended without closing its producer.

**Cause.** A forked worker ends by `os._exit`, so `atexit` does not run.

**Fix.** The hook is a `multiprocessing.util.Finalize`, which runs at the end of a program and of a worker. A worker that is killed, as by `Pool.terminate`, still runs nothing.

**Cost.** None.

**Test.** `test_so_does_a_worker`.
