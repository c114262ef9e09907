# Where commits took seconds, a busy producer never learned of any

An outside test of the clients found it. `wait_for("committed")` failed, though 1,500 later batches had committed.

**Cause.** Each `Await` lasts a second, and each new one asked about the newest receipt.

**Fix.** In both libraries a question stands until it is answered.

**Cost.** None.

**Test.** `test_newer_receipts_do_not_displace_the_question_about_a_commit`, once for each library.
