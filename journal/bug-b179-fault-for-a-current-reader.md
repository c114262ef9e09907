# B179, B185: false faults and false pins

**Found by** outside tests of 0.6.0.

## A current reader got `INCOMPLETE` (B179)

**How it showed.** With a longest lag set, a member failed back after more than the retention. Its ledger was up to date, but was told that nobody had supplied a batch which it had read long ago, and its subscriber ended.

**Cause.** The old disk's copy ended below the floor, and waited for the consumer's old position. That stop had no extent, so it was reported to every reader.

**Fix.** It ends at the floor. A reader that is there or beyond needs nothing of what is missing, and only waits until the copy goes on.
A past suspension had the same effect, and `HoldsCut` called the newest cut trimmed meanwhile. So a copy that is about to go on with an omission now sets no stop at all.

**Test.** `ABusyStream.GivesACurrentReaderNoFaultAtANodeWithAnOldDisk`.

## A standby blamed every member (B185)

**How it showed.** A former node stood by. Once the retention was over, it said that its log was kept for all members, and `TallyrunLogPinned` fired for each.

**Cause.** A standby gets no lists, so all watermarks seemed to stand still.

**Fix.** It names nobody, and counts anew when it takes over.

**Test.** `SecondNode.LeavesAStandbyThatBlamesNobodyForWhatItKeeps`.

## A quiet network with the order blamed every member

**Found by** an outside test of this release. 0.6.0 does the same.

**How it showed.** No batch came for longer than the retention, and all were trimmed. Every node then said that its log was kept for every voter.

**Cause.** The voters' last entries lie beyond the last cut, and so stay. They counted as overdue.

**Fix.** Somebody is named only once batches have been overdue for that long.

**Test.** `OrderThatIsTrimmed.BlamesNobodyForItsLastEntriesWhileItRests`.

**Cost.** None, for all three.
