# A reader of the order joined the halves of two cuts

**Found by** reading the clients, after outside tests of 0.6.0.

**How it could show.** A call breaks within a cut, and the next reaches a node with another cut of that number: after a resumption without that cut, or a restoration from backups.
The reader returned the first runs of one, the last runs of the other, and the second's digest. Nothing could tell the ledger later.

**Cause.** A new call begins at the beginning of the cut. Both clients skipped as many runs as they had returned, by count. The digest that they send is of the cut before, which both histories share.

**Fix.** They keep the block hash of each run that they have returned of the unfinished cut, and compare what they skip. Another hash, or a cut that ends sooner, is `FAILED_PRECONDITION`, which is a `CursorError` in Python.
If the other cut only has more runs, the ledger gets exactly that cut.

**Tests.** `OrderReader.DoesNotJoinThePartsOfTwoHistories` and `test_it_does_not_join_the_parts_of_two_histories`, against a stand-in for the node.

**Cost.** A hash for each run of one cut, in the client's memory.
