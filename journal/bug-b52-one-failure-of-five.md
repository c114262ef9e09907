# B52: of five failed batches, one was reported

An outside test of the clients found it. Neither a later call nor the log told of the rest.

**Cause.** Raising the gravest failure threw the others away. `Producer` never logged its own.

**Fix.** Only the raised one counts as seen. The end of either producer logs the rest, with every number in doubt.

**Cost.** A failure that is looked at only after `close` is logged too.

**Test.** `test_each_of_several_failures_is_raised_or_logged`.
