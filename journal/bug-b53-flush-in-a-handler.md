# B53: `flush` in a signal's handler lost a record, or hung

An outside test of the clients found it. The handler had interrupted a `send`.

**Cause.** The lock is re-entrant, and a wait gives it up wholly. So the batch left while `send` was still adding to it.

**Fix.** The sending thread seals a batch, and gives its records their indices. A `send` that finds its batch sealed without its record offers that to the next.

**Cost.** One more pass over each batch's records.

**Test.** `test_a_handler_may_send_and_flush_between_any_two_lines_of_a_send`.
