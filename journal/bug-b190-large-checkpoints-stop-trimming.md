# B190: a busy stream with many producers was never trimmed

**Found by** outside tests of 0.6.0.

**How it showed.** Once a member's producers' numbers took over 256 kB, no node erased any more of its stream, for as long as it was busy.

**Cause.** A node notes 64 checkpoints of a stream, or as many as fit into 256 kB: here none. It made others by a walk only if the goal was four of those steps away, which was more than the whole stream, or had stood still.

**Fix.** Walks go by the steps that 64 checkpoints would have. Where fewer than half fit, one such step is enough.

**Test.** `ABusyStream.IsTrimmedThoughItsCheckpointsAreTooLargeToNote`.

**Cost.** Such a stream is read up to three more times before it is erased: for the watermark, the voter's floor and the node's own. More memory would have needed 16 MB for each such stream.
