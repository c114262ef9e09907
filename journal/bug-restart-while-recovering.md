# A restart undid a recovery's catching up

**Found by** the fault simulator: seeds 1000687, 1013402 and 1104077 of b5f7ec21, and later others.

**How it showed.** One voter was dead. Another was wiped, caught up, and was restarted in the second for which it still said `recovering`. When a third lost its disk, too few were intact for anybody to catch up.

**Cause.** A start took a disk that was recovering for old in every respect. We had [left that](bug-seeds-left.md#open), since such a disk must not pass for intact: its consumers' positions are still in doubt.

**Fix.** The two are told apart. The standings on the disk count if the mark is of a run that already knew of the recovery, and so had lowered them.
For all else the disk is still not trusted. The node votes only once it is current, asks the other voters alone for its attestation, and leaps its producers' numbers.

**Test.** `AVoterThatRestartsWhileRecovering.StillCountsIfItHadCaughtUp`.

## What is left

A reboot takes the mark, as always. And a voter that is killed in the instant between catching up and storing that still counts as lost.
