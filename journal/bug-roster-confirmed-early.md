# `roster apply` answered before the roster was on a disk

**Found by** a tester, and shown by a second reader of the fixes, on real processes.

**How it showed.** At a node that heard nobody and whose writes took 3 s, `roster apply` of a removal succeeded. The node was killed, and came back with the roster before. That breaks P40.

**Cause.** The call was answered when the roster came into force, and the writes were only queued then.

**Fix.** It is answered once either store has the roster. If neither takes it, the answer is `UNAVAILABLE`, and says that it is in force all the same.

**Test.** `RosterChange.IsConfirmedOnlyIfADiskHasIt`.

**Cost.** The call waits for a sync, and fails at a node whose disks have both failed.
