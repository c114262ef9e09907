# Three ways in which a wrong clock misled

An outside test of the clients stepped an origin's clock across restarts.

- **A start a year ahead spoiled `Seek` for a year,** though it saved no batch. The block that opens an epoch took the time, and `latest` never falls. A block without batches now repeats the stamp before it.
  Test: `Seeking.IsNotMisledByTheClockOfAStartThatSavedNothing`. A batch with such a time is still "the first of that time or later", as the manual says.
- **An orphan of a few seconds was set aside as too old,** since it was saved while the clock was two days behind. Its age now counts from `latest`: it is no older than any block before it.
  Test: `Orphans.AreNoOlderThanTheBlocksBeforeThem`. After a clock that was ahead, an orphan is thus saved again where it would have been set aside.
- **After a start with the clock set back, `--since` skipped batches in silence,** if the last block was trimmed or damaged: `latest` began anew. The node now keeps it in its record `custody`, which costs no further write.
  Test: `Seeking.HidesNoTrimThoughTheClockWentBackBehindATrimmedLog`. So a trim and a restart no longer cure a batch's time that lay far ahead.

## After a lost disk

An origin that loses its disk loses that record too. If all its blocks were trimmed, and its clock was behind by over a retention, the skip remained.

| option | why not |
| --- | --- |
| Put the time into the checkpoint. | No seal proves it, so that takes a new format of blocks and floors. |
| Have `Seek` notice the blank stamp of the epoch block. | That block is trimmed too. |
| Trust no stamp that is older than the retention. | It rests on the reader's clock, which at the origin is the wrong one. |
| Have each peer remember the last stamp that it has stored. | One that has jumped to the floor never saw it. |

**Fix.** The origin tells them. While it proposes to trim its whole log, its notes carry the time. So each member stores it no later than its release, and a floor needs all releases. A member that starts is told again, with the stream's end.
They echo it to an origin that is starting. It takes the highest that more voters name than may lie. Both are extensions of the note.

**Tests.** `Seeking.HidesNoTrimThoughTheClockWentBackWithALostDisk`, `Seeking.HidesNoTrimThoughAllDisksWereLostInTurn`, `Seeking.IsNotSpoiledByOneVotersEchoOfATimeFarAhead`.

**Cost.** Ten bytes in those notes, and as many for each idle member in `custody`.

The time is not signed, so a voter that loses its disk cannot get it from another. It then [goes by its own clock](bug-b183-clocks-and-seek.md).
