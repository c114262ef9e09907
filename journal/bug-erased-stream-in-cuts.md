# A ledger missed an erased stream's last batches in silence

**Found by** an outside test of failover. Its script is lost, so this is the story that we could rebuild.

**How it showed.** A leaver's stream was closed with `--trim` while a member ran on its second node. That member failed back before its ledger had read the last batches. The ledger never got them, nor an error.

**Cause.** Under that order each node keeps the stream only for its own consumers, so the first node had nobody to fetch from. It went on to the end, and its cuts then left the stream out.
We first suspected `Subscribe`. In 64 variants of the story, it told of every batch that it did not give.

**Fix.** `ReadCut` gives `OUT_OF_RANGE` if its start lies in the erased part of a closed stream that the cut leaves out.

**Test.** `SecondNode.TakesNoBatchesOfAnErasedStreamFromALedgerOnCutsInSilence`.

## What is left

The loss itself is [mended too](bug-erased-too-soon.md).
