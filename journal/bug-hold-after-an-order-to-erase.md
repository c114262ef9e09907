# Keepers erased a closed stream that a confirmed commit held

**Found by** an outside test of the core.

**How it showed.** After `roster close --trim`, a consumer rewound, and its commit was confirmed. Later the keepers erased the stream all the same.

**Cause.** A node said that it was through with the stream in the field for releases. Peers take a release for final, but this one was not stored, and a new hold took it back.

**Fix.** It is now an ordinary release: stored before it is told, and made only after the node's retention, or once it has skipped the stream. A later hold gets `OUT_OF_RANGE`, as on any other stream.

**Test.** `AnOrderToErase.RefusesAHoldThatTheKeepersWouldNotHonour`, which fails without the fix.

At first a keeper's release also stood for the retention. A tester of the fix showed that one node's skip then had all release early. That shortcut is gone: `AnEarlyOrderToErase.…`.

**Cost.** A member that fetches the stream again holds its erasure up for one more retention.
