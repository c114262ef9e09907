# B125: behind nginx, a crash of the node ended a cut reader

An outside test of the clients found it. nginx reset the call.

**Cause.** gRPC calls that `INTERNAL`, which counted as the node's verdict.

**Fix.** In both libraries, a call that ends with `INTERNAL` or `UNKNOWN` is tried again like any broken one. That covers `Await` too.

**Cost.** A true internal error shows only after the timeout.

**Test.** `test_a_cut_is_read_on`.
