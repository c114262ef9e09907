# A node called itself healthy with nothing of a dead member's stream

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** While a node was stopped, another member saved 30 batches and was expelled. The node came back, `status --wait` succeeded, and `roster close --trim` there
ended the stream after batch 0. Once signed, that gave up batches which a majority held. It breaks P56.

**Cause.** The stream of an origin that is gone counted as behind only if it had grown lately, and before its first block it had not. The roster commands looked only at a flag for large backlogs.

**Fix.** Such a stream is also behind until a lease after the node first heard a majority, unless it has reached the roster's end. The commands refuse a stream with which the node is catching up.

**Test.** `OldDisk.IsNeverHealthyBeforeItHasADeadOriginsStream`.

**Cost.** Beside a dead member, or a removed one whose stream is not closed, `/readyz` turns 200 up to a lease later. Saving does not wait.
