# B7: after SIGTERM, `submit` left saved lines without receipts

An outside test of the clients found it. It had saved 15,885 lines, printed 3,270 receipts, and said nothing.

**Cause.** It had no handler.

**Fix.** From its first batch on, SIGTERM, SIGINT and SIGHUP only end the input. It answers all that it has taken, lingering records too, and names the first line that it has not taken. A second signal changes nothing, since `timeout` sends two.

**Cost.** Beside a silent node, the end takes as long as `--timeout` allows.

**Test.** `test_a_signal_leaves_no_saved_line_without_its_receipt` and `test_a_signal_ends_the_wait_for_input_and_saves_the_records_that_linger`.
