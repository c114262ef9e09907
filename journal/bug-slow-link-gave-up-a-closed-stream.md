# A slow link had a closed stream erased before a ledger had read it

**Found by** an outside test of the core.

**How it showed.** After `roster close --trim`, a node lost its replicas while its consumer still needed the stream. It fetched slowly, skipped to the end, and so counted as through. Every other node then erased the stream.

**Cause.** `Erasures` had a time-out of its own, with [the trimmer's mistake](bug-empty-copy-skipped-below-a-floor.md).

**Fix.** The same rule. While a consumer needs the stream and a peer says that it has it whole, the node waits. Only a node that cannot store it still skips, since the order must work on disks that junk has filled.

A tester of the fix found the loss again while the node lacked a new roster: answers under another roster did not count. They do now.

**Test.** `AnOrderToErase.WaitsForAConsumerWhoseNodeFetchesSlowly`, which fails without the fix.
`AnOrderToErase.WaitsForNoNodeThatHasSkippedTheRest` had dropped packets to stand for a full disk, and so demanded this very loss. It now fills the disk, and asserts the same.

## What is left

A node without room skips: `KnownIssueOfASkippedClosedStream.…`. When the others waited for such a node, [junk that had filled one disk stayed on all](bug-erased-too-soon.md). A slow node also skips if no named consumer needs the stream. We have not tried to make that one wait.
