# B8: Python called a saved batch refused

An outside test of the clients found it. The key signed with a fresh nonce each time, and the node had forgotten the receipt.

**Cause.** The search of the stream compared signatures.

**Fix.** It compares digests. In both libraries, `too_old` now always leaves the outcome unknown.

**Cost.** It hashes the batches that it has looked for.

**Test.** `test_already_saved_is_said_only_of_that_very_batch`.
