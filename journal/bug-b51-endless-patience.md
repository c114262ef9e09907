# B51: with `patience=math.inf`, the program's end dropped what waited

An outside test of the clients found it. The node was healthy.

**Cause.** A lock takes no infinite timeout, so the hook raised `OverflowError` and aborted.

**Fix.** Every wait for answers caps its timeout, and so does the search of the stream.

**Cost.** None.

**Test.** `test_so_does_one_with_endless_patience`.
