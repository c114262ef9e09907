# B140: a process's supplementary groups did not count

**Found by** an outside test of keys, users and `verify`. The kernel let a ledger open the node's socket, and the node denied it.

**Cause.** The node asked only the directory.

**Fix.** On a Unix socket it takes the groups from the kernel first. TCP tells only the user.

**Test.** `test_on_a_unix_socket_the_groups_of_the_process_count`, which failed before.
