# A spoiled record of floors was not written again

**Found by** a tester of the operator's tools.

**How it showed.** Both copies of `floors` were damaged. Until the next trim, `verify` went on failing, and said that a running node mends that (P25).

**Cause.** The node wrote a blank record only where there was none.

**Fix.** It also does where both copies are spoiled. The floors come back from the other store and from peers, as before.

**Test.** `TheRecordOfFloors.IsWrittenAgainIfBothCopiesAreSpoiled`.

**Cost.** None.

## Other records

**Found by** a second reader of the fix, on real nodes.

The record `given-up` stayed spoiled too, and for good, since only a new floor writes it. A start now makes each record blank that is spoiled and that it can do without: that one,
`states`, `reservations`, and the starts of a crash loop. It went on without them before. The test is `SkippedBatch.IsNotCoveredOnceItsRecordWasSpoiled…`. It costs one write at that start.
