# Of five batches that lost their receipts, the clients named one

**Found by** an outside test of the clients. The origin crashed, and the key was revoked meanwhile. Without their numbers, four batches could not be repeated.

**Cause.** Both producers kept only the first failure after a receipt.

**Fix.** Python logs each further one. C++ calls `on_lost` for each, which `submit` prints.
`submit --repeat` of such a batch went on saying that its outcome was unknown, [until a later fix](bug-small-wrong-answers-of-clients.md).

**Cost.** None.

**Tests.** `test_python_names_each_batch_that_is_lost_after_its_receipt` and `test_so_does_the_command`.
