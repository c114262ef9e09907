# Python's `wait_for` failed for good once an old batch was trimmed

**Found by** an outside test of the clients. After a retention and a restart of the node, every `wait_for("all")` raised `out_of_range`.

**Cause.** It asked again about the last receipt of every incarnation.

**Fix.** As in C++, a receipt that was confirmed at that level is left out.

**Cost.** None.

**Tests.** `test_a_producer_does_not_ask_again_about_a_batch_that_was_confirmed_and_is_trimmed`.
