# B139: a failed look-up denied a client for good

**Found by** an outside test of keys, users and `verify`. A ledger that reconnected while the directory was down was denied long after it had come back.

**Cause.** A failure counted as "not in the group", and the verdict lasted as long as the connection.

**Fix.** The first idea was to tell failures by their error number. But with nss-systemd, a directory that is down and an unknown user both give 0 and no entry. So every user without an entry gets `UNAVAILABLE`, and is hung up on within two seconds, to be judged anew.

**Cost.** A reader that runs as an unknown user now waits. It did so in silence, as an outside test of the clients noticed, and now reports the refusal as its reason to wait. One that has yet to learn where "new" begins still does not.

**Test.** `test_a_user_whom_it_lacks_for_a_moment_is_served_afterwards`, which failed before. `LocalUser.PassesOnlyAsRootOrTheNodesOwnUserOrGroup` now expects the new code.

## Groups from a directory that is down

A user who had an entry, and whose *groups* came from such a directory, was still denied: `getgrouplist` reports no failure.

The first fix denied a user only if the directory knew the node's group too. That missed a group which the local files name and a remote directory fills.

| option | |
| --- | --- |
| Deny if `nsswitch.conf` names only local sources | Debian's default has `systemd`, which may be remote. So it would hardly ever apply. |
| Deny after some minutes | An outage can last longer, and the node would have to remember users. |
| **Deny nobody for good** | The C library gives the very same answer for a member and a stranger, so the node cannot be sure. |

**Fix.** Every user who is not found in the group gets `UNAVAILABLE`, except `nobody`, who can never be served. Each refusal ends the connection in good order, so the next call is judged anew.
That replaced the timer of two seconds, which would also have cut off such a user's calls for the status.

**Cost.** A stranger's reader waits, and says why, where it used to end.

**Tests.** `test_a_user_whose_groups_it_lacks_for_a_moment_is_served_afterwards`, `test_a_user_who_was_denied_is_judged_anew` and `test_a_user_is_not_denied_while_a_local_groups_remote_members_are_unknown`.

## A failure of `sock_diag`

A reader of the code suspected that any such failure is a final denial. A lack of descriptors or memory gives `UNAVAILABLE` already. `LocalUser.IsNotDeniedWhileTheKernelCannotBeAsked` now guards that.
