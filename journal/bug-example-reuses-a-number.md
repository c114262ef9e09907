# The Node.js example gave an orphan's number to a second payment

An outside test of the clients found it. After a lost disk, two equal payments got receipts, and one was read.

**Cause.** It counted on from `producer_sequence_last`, and never sent a batch again.

**Fix.** It counts from `producer_sequence_fresh`, and keeps each batch until its commit. Clients of the last release still count from the old field. That field promises a number that is saved, and a program may resume its own outbox behind it, so it cannot leap: such a program would skip payments in silence after every reboot.
Nor can the node refuse the numbers that it has leapt over. Clients send their orphans again under those, and the old libraries answer `overtaken` by counting on by one. So for them the bug stays open.

**Cost.** None.

**Test.** `tests/shipping/node_example_test.py` runs the example.
