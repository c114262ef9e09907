# B112: without two records, a stream stopped at that node

**Found by** an outside test of the disks.

**How it showed.** A node had left the beginning of a stream to its keepers, and lost the records `floors` and `states`. It took no further block of that stream.

**Cause.** A block is judged against the state before it, which follows from a checkpoint on the copy. The floor that the node fetched again lay before its copy.

**Fix.** A node that finds no checkpoint on its copy takes its trim back, as a new keeper does. It fetches the blocks from the floor on, rebuilds the state, and trims them again.

**Test.** `Watermarks.LetANodeGoOnThatHasLostEveryCheckpoint…`.

**Cost.** It needs room for those blocks. Without that, it goes on if the origin's proposal lies on its copy. Otherwise it waits, since without a state it could take a batch twice.
Its readers then get `STALLED`, and status shows it. At first only the log did: ANodeWithoutCheckpointsOrRoom.TellsItsReadersUntilItHasRoom (gone with [the keepers](watermarks.md)).
