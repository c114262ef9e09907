# B48: a script that ended without closing its `Producer` dropped its batches

An outside test of the clients found it. 40 of 2,000 were saved, with status 0 and no message.

**Cause.** Its threads are daemons, and only `RecordProducer` had a hook at the exit.

**Fix.** `Producer` has one too. It waits for `patience`, stays for the commits, and logs what nobody has looked at.

**Cost.** Beside a silent node, the exit takes that long.

**Test.** `test_one_that_does_not_close_its_producer_saves_all`.
