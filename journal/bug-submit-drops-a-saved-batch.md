# A running `submit` threw away a batch that had a receipt

An outside test of the clients found it. The node lost its disk, and was back after 35 s. The batch was never sent again, and the command exited with 0.

**Cause.** `patience_in_doubt` also gave up batches with receipts, which a break had queued again.

**Fix.** A batch with a receipt is kept for as long as its producer lives.

**Cost.** None.

**Test.** `test_so_are_they_if_the_node_is_away_for_longer_than_the_timeout`.
