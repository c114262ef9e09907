# S9: one unreadable page made every start fail

**Found by** the outside review of 88358b7.

**How it showed.** With one bad page under a copy of the manifest or of a record, or at the end of a segment, a node never started again, though all that it held had intact copies.

**The cause.** It renewed the copy, or sealed the segment, by writing into that page. To change a part of a page the kernel must read it.

**The fix.** A copy that cannot be read is replaced by a new file, which is written, synced and renamed. A segment that cannot be read in full is left
as it is, and the manifest notes where it ends ([L2](bug-l2-read-errors.md)). The record of floors is no longer left blank, since a blank twin could not stand in.

**The tests.** `Unreadable.NoBadSectorKeepsAStoreFromStartingOrFromBeingMended` spoils each sector of each file in turn. `Unreadable.ABadSectorIsMendedFromPeers`.

**The cost.** Replacing a file needs room for it. Such a segment is scanned at every start until it is trimmed or mended.
