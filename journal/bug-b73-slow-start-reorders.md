# B73: a start of over 30 s reordered a producer's records

An outside test of the clients found it. The producer saw only receipts.

**Cause.** The starting node turned the oldest batch away when its time was up, and still held the later ones.

**Fix.** After a break, both libraries send batches without a receipt one at a time, until one is newly saved. While the node is starting, those behind it lose no patience. A refusal under overload can still reorder.

**Cost.** A round trip after each break, and one for each batch that turns out to be saved.

**Test.** `test_after_a_break_no_batch_overtakes_one_that_the_starting_node_turns_away`.
