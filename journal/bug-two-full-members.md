# Two members with full disks stopped each other, and all trimming, for good

**Found by** a tester of the core.

**How it showed.** Two of five members had 40 MB for replicas, and came back after three origins had saved 100 MB each. They trimmed a few rounds, and then stood still, with the retention over and no load.

**Cause.** A floor needs every member. Room went to whichever stream came first, and only what both had was trimmed. So the rest grew, until each was full of a stream of which the other had nothing.
[The earlier fix](bug-full-for-good.md) covered one full member.

**A first fix** had each stream leave a sixteenth of its own size free. It had four faults.

**Found by** a second reader of the fix, and the last two by its next author.

- The tester's case still stood still in two runs of four. What the small streams wrote lay in a segment with the large one, which was never half waste, so the room did not come back.
- The forecast did not know of it. A node stopped storing while it said "full in 6.7 h", so the alert never fired.
- Compaction began copies that it had no room to finish. We take that for why some disks ended at 100%.
- Streams that filled a disk in turn each left a seventeenth of what they found, which is soon nothing. And an origin log on the same disk left nothing.

**Fix.** `store/room.h`. A sixteenth of the disk is a reserve, in which a stream may have a quarter of an equal share. A segment is at most a quarter of the reserve. New blocks leave a segment's room for compaction,
which begins only what it can finish. An origin log on the same file system counts as one more stream. The forecast, `is_full` and `doctor` use the same rule.

**Why that is enough.** After the last write of a large stream, the reserve is free. The small ones then hold a quarter of it together, and one write each. Compaction leaves at most as much again as waste, and one segment.
So a quarter of the reserve is left for those writes and their waste: a 128th of the disk for the writes. While they fit, no member refuses a stream of which it has nothing beyond the floor, so every stream gets its next floor.
The store knows only the streams that it has seen, so those that begin on a full disk get shares that are somewhat too large.

**Tests.** `FullReplicas.…`, which takes whole streams in opposite orders, `Room.…` and `TwoFullMembers.…`. The tester's case caught up in 93 s with batches of 1 MB, and in 117 s with 100 kB.

**Cost.** A sixteenth of the replicas' disk among many equal streams, and up to a seventh where one has nearly all. Disks under 32 GB have smaller segments.
Catching up can be slow: at worst, eight streams took 550 floors each for twelve diskfuls.
The argument does not hold if something else fills the disk. That includes an origin log in another subvolume or dataset of one pool, which the node takes for another disk.
