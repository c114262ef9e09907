# B126: after a long outage, a producer used an eighth of its node's rate

An outside test of the clients found it. It also refused new batches.

**Cause.** Overdue batches in doubt could wait only 100 ms at the node. The rest were refused with a hint of seconds, in which the node idled.

**Fix.** In both libraries, each attempt of a batch in doubt may wait for the whole patience.

**Cost.** None.

**Test.** `test_an_overdue_batch_in_doubt_may_wait_at_the_node_as_long_as_a_new_one`.
