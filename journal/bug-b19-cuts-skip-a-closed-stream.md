# B19: ledgers on cuts never got a leaver's last batches after `close --trim`

An outside test of commits found it. Each node left the stream out of its cuts at the order, though it erased nothing before its consumers had read it.

Now the stream stays in a node's cuts while that node holds its committed end, undamaged. Voters that have erased it still sign that end, also after a restart. It costs one tip in each cut until then.
Test: `Commits.AStreamThatIsToBeErasedStaysInCutsThoughOthersHaveErasedIt`.

Later it [stayed for good](bug-erased-too-soon.md#a-ledger-that-had-read-none-of-it). A copy that has not committed up to the end is still left out. Voters that have erased the stream could not sign a lower tip, and all cuts would wait.
