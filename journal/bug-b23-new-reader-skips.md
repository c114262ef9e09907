# B23: a running `tail --from new` skipped committed payments after a lost disk

An outside test of the clients found it. It had begun at a starting node, behind batches that only that disk held.

**Cause.** Its position had no hash.

**Fix.** It was already mended with committed reading: "new" is the commit point or, at a node that may not know that yet, the end of its copy with the hash.

**Cost.** None.

**Test.** `Opening.OfNewBatchesAtAStartingNodeSkipsNoneThatReplaceItsTail`.
