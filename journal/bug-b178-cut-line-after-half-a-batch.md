# B178: `tail` ended a cut that it had not printed whole

Outside tests of 0.6.0 ran `tail --ordered --json --records --count N`. The count ran out within the cut's last batch, and the cut's line still followed. A script that went on after that cut lost six of ten payments.

The command looked at the count only before each batch. Now the one place that leaves a line out says so, and the cut's line depends on that. It costs nothing.

Test: `test_a_count_that_runs_out_within_a_batch_of_records_does_not_end_the_cut` in `tests/shipping/order_test.py`.
