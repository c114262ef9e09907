# A removed liar's word still refuted a block

**Found by** the fault simulator, with seed 3000629 of 621a69ff.

**How it showed.** Two of seven voters lied, which the bound allows. Both told a node that another block was committed in the place of its own.
The governors then removed one of them. The node halted that stream, and said that a commit was void. Had it not seen the commit, it would have dropped the block as an orphan.

**Cause.** A weak quorum is three of seven, but two of six. The node compared the new number with a set of refuters that it had gathered under the old roster.

**Fix.** Words are counted when they are used, and only those of present voters. We read every other use of the weak quorum in custody and the engine.
Two more kept such words: the voters' commit points of a forked stream, and their reports of an earlier release's consumers. Both are mended by the same rule, without a test.

**Test.** `FalseOrphan.IsNotDroppedOnTheWordOfOneVoterAndOneThatIsRemovedSince`. **Cost.** None.
