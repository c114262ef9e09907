# A signal's handler broke Python's producers

**Found by** an outside test of the clients. A handler's `submit` was never saved or answered, and ended the producer's thread. A handler's `close` hung.

**Cause.** A handler runs in the midst of a call, and holds that call's lock. The number was taken only after the signature, so both calls had the same. And `close` waited for threads that needed the lock.

**Fix.** The number is taken first, and given back if signing fails. Every wait for other threads gives up the lock. A token's key lets a handler sign too, which has no test.

**Cost.** None.

**Tests.** The three `test_a_handler_may_…` of `submit`, `close` and `abort` in `tests/shipping/python_program_test.py`.
