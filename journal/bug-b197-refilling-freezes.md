# B197: refilling a log of small blocks froze the node

**Found by** outside tests of 0.6.0.

**How it showed.** A wiped node that fetched a log of small blocks answered nothing for 5 to 7 s at a time.

**Cause.** In the index, only blocks at a stream's end shared runs. Each mended block became a run of its own, and moved all the runs behind it, under the lock that the main loop needs.

**Fix.** A block joins the run before it, wherever that is. The runs are in a deque, since a lost log is inserted near the front.

**Test.** `StreamIndex.TakesNoMoreRunsForBlocksThatFillAGapThanForNewOnes`.

**Cost.** None.
