# Three ways in which a wrong clock misled

An outside test of the clients stepped an origin's clock across restarts.

- **A start a year ahead spoiled `Seek` for a year,** though it saved no batch. The block that opens an epoch took the time, and `latest` never falls. A block without batches now repeats the stamp before it.
  Test: `Seeking.IsNotMisledByTheClockOfAStartThatSavedNothing`. A batch with such a time is still "the first of that time or later", as the manual says.
- **An orphan of a few seconds was set aside as too old,** since it was saved while the clock was two days behind. Its age now counts from `latest`: it is no older than any block before it.
  Test: `Orphans.AreNoOlderThanTheBlocksBeforeThem`. After a clock that was ahead, an orphan is thus saved again where it would have been set aside.
- **After a start with the clock set back, `--since` skipped batches in silence,** if the last block was trimmed or damaged: `latest` began anew. The node now keeps it in its record `custody`, which costs no further write.
  Test: `Seeking.HidesNoTrimThoughTheClockWentBackBehindATrimmedLog`. So a trim and a restart no longer cure a batch's time that lay far ahead.

## What is left

An origin that loses its disk loses that record too. If all its blocks are trimmed, and its clock is behind by over a retention, the skip remains.
The time would have to be in the checkpoint, which the voters sign and a seal must prove. No seal has it, so that takes a new format of blocks and floors.

Two ways without a new format were weighed, and not built. `Seek` could notice the blank stamp of the block that opens the new epoch, but only until that block is trimmed too.
Or the peers could tell a recovering origin its last time. Each would have to store that for every stream, and one that has jumped to the floor would not know it.
