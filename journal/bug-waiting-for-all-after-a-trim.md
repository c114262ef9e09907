# A long-lived producer could never again wait for all

Outside tests of 0.7.0, before its release, let a producer outlive one retention and one restart of its node. From then on each wait for `all` or `majority` ended in `OUT_OF_RANGE`, and `submit` exited with 2 over batches whose commit it had seen.

A producer asks about the last receipt of each incarnation. The node first looks for the batch, to see that the receipt is true, and a trimmed one it cannot find.

The producers know that already, and now say so with `known_committed`. The node then goes by how far its peers hold the stream, and still refuses what the governors' floor has given up.
To take the error for a yes in the client would have hidden that case. The field is additive, and an earlier node answers as before.

Test: `test_producers_wait_for_all_though_an_earlier_batch_is_trimmed_and_the_node_has_restarted` in `tests/shipping/python_client_test.py`.
