# B138: a silent directory of users stopped the API

**Found by** an outside test of keys, users and `verify`. While the directory did not answer, one user's connection kept root and the HTTP port waiting.

**Cause.** `getpwuid_r` ran on the one thread that accepts connections.

**Fix.** Whom the kernel alone shows to be trusted is seated at once. Other users are looked up on a thread each, sixteen at most, and their connections wait in a bounded list.

**Cost, and what is left.** Such a user waits about 5 ms more for each new connection.

**Test.** `test_a_silent_one_keeps_only_its_own_users_waiting`, which failed before. Its first form passed without the fix: opening the pipe that stands for the directory let the look-up end.
