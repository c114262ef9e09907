# B229: a node that was cut off told of a false conflict

**Found by** outside tests of 0.6.0, by reading.

**How it showed.** A member's first node was cut off, and saved a batch under number 7. The standby took over, and committed another under 7. The first node answered a retry of that one with `conflict`, which tells a client to sign the payment again. `overtaken` was false in the same way.

**Cause.** Both refusals wait until what excludes the batch is committed. A node in its first epoch was exempt, since it can have left no orphans. But a later epoch can begin at another site without it knowing.

**Fix.** The exemption is gone. That node now answers `unchecked`, and the client tries again. The fault simulator's oracle had the same exemption, and has lost it too.

**Tests.** `SecondNode.MayHaveSavedABatchSoTheFirstCallsNoUncommittedRivalAConflict` and `SecondNode.MayHaveSavedABatchSoTheFirstLetsNoUncommittedOnesOvertakeIt`.

**Cost.** In a first epoch those two refusals may take one commit longer, as they do in every other.

## `unknown_producer` and `left`

A reading of this fix asked about the other two answers that tell a client that no attempt has saved its batch. Both were false at such a node.
The standby committed a batch of a producer that was added after the cut, and the first node called it unknown; that was shown on real processes. Or the first node got a roster file by which its member leaves, and said `left` of a batch that the standby had committed.

**Fix.** A node whose other site may have taken over says `unchecked` for both.

**Tests.** `SecondNode.MayHaveSavedABatchOfANewProducerSoTheFirstCallsNoneUnknown` and `SecondNode.MayHaveSavedABatchSoTheFirstTellsNobodyThatItCameTooLate`.

**Cost.** A client that really is unknown learns that only once the node is in touch again.
