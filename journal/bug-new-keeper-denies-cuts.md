# A new keeper denied cuts that it held

**Found by** a tester of the fix that made `HoldsCut` heed damage.

**How it showed.** A node stood in for a suspended keeper. For as long as it fetched the old backlog, it said no to a cut to which it had said yes.

**Cause.** A trim that is taken back counts as damage. For the same reason, the node could not check a tip or a reader's position just where its copy had begun, since the block before is missing.

**Fix.** `HoldsCut` leaves out holes where a trim was taken back. A restart forgets that, so it also leaves out those before what the node has released.
A tip or position just after a hole is checked against the next block, which names it.

**Test.** `Cuts.StayHeldAndReadableWhileATrimIsTakenBack`.

**Cost.** One more read of a block, while there is a hole.
