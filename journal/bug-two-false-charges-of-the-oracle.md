# Two false charges of the simulator's oracle

**Found by** tracing the seeds that failed from 60000 to 66000. In both cases the nodes were right.

**"Has given up a block for another history"**: seeds 60665 and 64302 of 85c2f206, and 63446 of 37fd3e2e. A node may drop an orphan only if it logs that. The oracle read the log at the node's next poll,
up to half a millisecond after the drop. On a quick disk, a subscriber's error made it look at the copy before then.
It now reads the log whenever it looks. So the subscriber's own allowance for that delay is gone.

**"Does not report that it has forked"**: seeds 63985 and 65780 of both. A hostile origin had signed a stray seal, and had also left ordinary orphans behind. Their holder dropped them, but the bytes
stayed in its segment. The oracle took that for two histories, and demanded an alarm.
A block whose drop it has approved now splits nothing, unless it returns to that copy. The stream must then be delivered everywhere, and trimmed.

**Tests.** `Rewind.TheOracleMayLookAtTheHolderBetweenAnyTwoEvents` and `Rewind.OrphansThatWereDroppedSplitNoStreamThoughTheirBytesRemain`.
