# B124: a client never read its renewed certificate

An outside test of the clients found it. Once the old one had expired, readers neither read nor ended.

**Cause.** Both libraries read the files once.

**Fix.** C++ lets gRPC watch them. Python's gRPC cannot, so `Node` makes a new channel once the files have changed and fit together, and a subscriber no longer waits on the old one.

**Cost.** With TLS, each Python call looks at the three files.

**Test.** `test_readers_use_renewed_certificates`.
