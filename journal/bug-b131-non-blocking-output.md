# B131: a pipe that does not block cut `submit` and `tail` off

An outside test of the clients found it. Receipts of saved batches were dropped.

**Cause.** `EAGAIN` counted as a failure.

**Fix.** Both write through one function, which waits for room.

**Cost.** None.

**Test.** `test_it_and_submit_wait_for_room_in_a_pipe_that_does_not_block`.
