# B138: a silent directory of users stopped the API

**Found by** an outside test of keys, users and `verify`. While the directory did not answer, one user's connection kept root and the HTTP port waiting.

**Cause.** `getpwuid_r` ran on the one thread that accepts connections.

**Fix.** Whom the kernel alone shows to be trusted is seated at once. Other users are looked up on a thread each, sixteen at most, and their connections wait in a bounded list.

**Cost, and what is left.** Such a user waits about 5 ms more for each new connection.

**Test.** `test_a_silent_one_keeps_only_its_own_users_waiting`, which failed before. Its first form passed without the fix: opening the pipe that stands for the directory let the look-up end.

## Two more ways to wait

A user whom the local files put into the group still waited, since `getgrouplist` asks every source. The user's and the group's own entries come from the first source that has them, so those are now looked at first.

The list of waiting connections dropped its oldest. So a stranger with 64 connections could push out a member whose look-up was slow. It now drops one of the user who has the most.

Sixteen strangers whose look-ups hung took all the threads. A user who has been served since the node's start now always gets one. One who calls for the first time must still wait for a free thread.

Tests: `test_a_member_in_the_local_files_does_not_wait_for_a_silent_source` and `test_a_stranger_cannot_crowd_out_a_user_who_waits_for_a_slow_one`.
