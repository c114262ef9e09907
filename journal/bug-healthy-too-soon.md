# A node called itself healthy with nothing of a dead member's stream

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** While a node was stopped, another member saved 30 batches and was expelled. The node came back, `status --wait` succeeded, and `roster close --trim` there
ended the stream after batch 0. Once signed, that gave up batches which a majority held. It breaks P56.

**Cause.** The stream of an origin that is gone counted as behind only if it had grown lately, and before its first block it had not. The roster commands looked only at a flag for large backlogs.

**Fix.** Such a stream is also behind until a lease after the node first heard a majority, unless it has reached the roster's end. The commands refuse a stream with which the node is catching up.

**Test.** `OldDisk.IsNeverHealthyBeforeItHasADeadOriginsStream`.

**Cost.** Beside a dead member, or a removed one whose stream is not closed, `/readyz` turns 200 up to a lease later. Saving does not wait.

## A fault in the fix

**Found by** a second reader of the fixes, on real processes.

If the stream was partly trimmed and a member was away, a node with empty replicas was still healthy too soon, and `roster close` there still ended the stream after batch 0.
Its readers began at batch 1, and got `TRIMMED`. The lease ran out before the floor came, since floors are then fetched only after two. Now that lease begins anew for as long as the copy lies below
a floor, be it proven or named and not fetched yet. The tests are `BelowAFloor.…`. A member that names a false floor while another is away can put off `/readyz` by two leases.
