# B124: a client never read its renewed certificate

An outside test of the clients found it. Once the old one had expired, readers neither read nor ended.

**Cause.** Both libraries read the files once.

**Fix.** `Node` makes a new channel once the files have changed and fit together, and a subscriber no longer waits on the old one.

C++ first let gRPC watch the files (368e36b7). An outside test of that fix found that a key from a pipe aborted the program, and that a key whose file had gone was forgotten. `test_a_tls_key_may_come_from_a_pipe_or_be_taken_away` shows both.

**Cost.** With TLS, each call looks at the three files.

**Test.** `test_readers_use_renewed_certificates`.
