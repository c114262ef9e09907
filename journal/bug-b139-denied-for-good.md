# B139: a failed look-up denied a client for good

**Found by** an outside test of keys, users and `verify`. A ledger that reconnected while the directory was down was denied long after it had come back.

**Cause.** A failure counted as "not in the group", and the verdict lasted as long as the connection.

**Fix.** The first idea was to tell failures by their error number. But with nss-systemd, a directory that is down and an unknown user both give 0 and no entry. So every user without an entry gets `UNAVAILABLE`, and is hung up on within two seconds, to be judged anew.

**Cost, and what is left.** A reader that runs as an unknown user now waits. A user who has an entry, and whose *groups* come from a directory that is down, is still denied for that connection: `getgrouplist` reports no failure.

**Test.** `test_a_user_whom_it_lacks_for_a_moment_is_served_afterwards`, which failed before. `LocalUser.PassesOnlyAsRootOrTheNodesOwnUserOrGroup` now expects the new code.
