# B24: a reader that resumed within a batch skipped records of its replacement

An outside test of the clients found it. The first batch was lost with the only two disks that had it.

**Cause.** `half_read` had a sequence and a count, and the cursor lies before the batch, where both histories agree.

**Fix.** It has the block's hash too, and a mismatch is `other_history`. In Python only a tentative reader adds it: a committed batch is not replaced, and programs that store pairs go on working. Python's `cursor` and `half_read` are now copies, which no later read changes.

**Cost.** A tentative Python reader stores three values.

**Test.** `test_a_half_read_batch_of_another_history_is_a_fault` and `Records.OfABatchThatHasReplacedAHalfReadOneAreNotSkipped`.
