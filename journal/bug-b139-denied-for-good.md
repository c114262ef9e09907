# B139: a failed look-up denied a client for good

**Found by** an outside test of keys, users and `verify`. A ledger that reconnected while the directory was down was denied long after it had come back.

**Cause.** A failure counted as "not in the group", and the verdict lasted as long as the connection.

**Fix.** The first idea was to tell failures by their error number. But with nss-systemd, a directory that is down and an unknown user both give 0 and no entry. So every user without an entry gets `UNAVAILABLE`, and is hung up on within two seconds, to be judged anew.

**Cost.** A reader that runs as an unknown user now waits. It did so in silence, as an outside test of the clients noticed, and now reports the refusal as its reason to wait. One that has yet to learn where "new" begins still does not.

**Test.** `test_a_user_whom_it_lacks_for_a_moment_is_served_afterwards`, which failed before. `LocalUser.PassesOnlyAsRootOrTheNodesOwnUserOrGroup` now expects the new code.

## Groups from a directory that is down

A user who had an entry, and whose *groups* came from such a directory, was still denied: `getgrouplist` reports no failure.

**Fix.** A user is denied only if the directory knows the node's group too, and still leaves the user out after that. And a denial ends the connection in good order, so the next call is judged anew.
That covers a group which the local files name and a remote directory fills: its outage cannot be seen, and costs the calls made during it. The C library gives the very answer that it gives for a stranger, so the only other choice is to deny nobody for good.

**Cost.** At a node whose group has no entry, other users' readers wait instead of ending.

**Tests.** `test_a_user_whose_groups_it_lacks_for_a_moment_is_served_afterwards` and `test_a_user_who_was_denied_is_judged_anew`.

## A failure of `sock_diag`

A reader of the code suspected that any such failure is a final denial. A lack of descriptors or memory gives `UNAVAILABLE` already. `LocalUser.IsNotDeniedWhileTheKernelCannotBeAsked` now guards that.
