# B233: an expelled node gave receipts for batches beyond its stream's end

**Found by** outside tests of 0.7.0, before its release.

**How it showed.** A holder returned after an expulsion, and set a saved batch aside. `resubmit` at the origin said that the batch was in the stream, and exited with 0. No ledger ever got it.

**Cause.** The node answered a repeat from its own log, which can go beyond the end that the voters or the governors have named.

**Fix.** Once its stream is closed, the node compares its log with that end. If the log passes through it, a batch beyond is refused as `left`.
If not, the disk is old, and the stream may have the batch in another place. Then only what is committed gets a receipt, and the rest is unknown. A number whose receipt is forgotten, and may lie beyond the end, is `too_old`, not `already_saved`.

**What would have failed.** To refuse every receipt beyond the end calls a delivered batch refused, on an old disk. To go by the commit point leaves all unknown if the governors have named the end, since a removed node hears no votes.

**Cost.** One read of the log for each such repeat, at a removed node.

**Tests.** `RetryAtARemovedMember.GetsNoReceiptBeyondTheEnd`, `Removal.AMemberOnAnOldDiskNeitherConfirmsNorRefusesWhatItSavedInALostHistory`, `Removal.AMemberThatHasForgottenAReceiptBeyondTheEndDoesNotCallItsBatchSaved`, and the outside script.
