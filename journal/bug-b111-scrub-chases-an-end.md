# B111: the scrub never left the first busy stream

**Found by** an outside test of the disks.

**How it showed.** Beside a stream that grew faster than the scrub reads, a flipped bit in a later stream was not found in 90 s. On a busy machine that test can pass though the cause is there.

**Cause.** A stream's turn lasted until the scrub had reached its present end.

**Fix.** A turn ends where the stream ended when it began.

**Test.** `Damaged.IsFoundBehindAStreamThatGrowsFasterThanItIsScrubbed`.

**Cost.** None.
