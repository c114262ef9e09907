# B91: the certificate of a kept batch never came

**Found by** an outside stress test.

**How it showed.** Among thirteen voters, a call for the certificate of a batch that only its four keepers held ran into its deadline. Sixteen such calls kept fresh batches from being certified.

**Cause.** It takes five signatures. The other voters said that they had trimmed that tip, and were asked again for ever.

**Fix.** The call ends with `OUT_OF_RANGE` once too many have said so, and with `UNAVAILABLE` if voters that are away might still sign. That takes a weak quorum's word, so liars alone cannot end a call.

**A second fix.** Before it gives up, the node asks for the next milestone after the batch, which every voter remembers. The proof leads from the batch to there.

**Test.** `Watermarks.LeaveABatchCertifiable…`.

**What is left.** Such a proof spans up to a 32nd of the origin's log. If that exceeds the limits of a proof, the call still ends with `OUT_OF_RANGE`. If it turns on a voter that is in touch and stays silent, the call still waits for its deadline.
