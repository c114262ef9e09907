# B254: a TLS key from a pipe aborted a Python program with two addresses

**Found by** outside tests of 0.7.0, before its release.

**Cause.** Each address's connection read the files itself. The second got an empty key, on which gRPC aborts.

**Fix.** What is no regular file is read once, for all connections, as in C++.

**Cost.** None.

**Test.** `test_one_pipe_gives_the_tls_key_for_several_addresses`.
