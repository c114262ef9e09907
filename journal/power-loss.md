# Power loss by undoing

## The problem

SIGKILL loses nothing: the page cache outlives the process, so a node that never syncs passes every `kill` test. The lab
must really drop what was not synced, under the shipped binary and without changing its timing much. `rollback` also needs
the disk of a running node as it was earlier.

## The options

Only the last was built; the others fell to these reasons, not to measurements.

- **A FUSE file system** sees every kind of write. But each one crosses to user space and back, in the path whose
  latency the lab scores.
- **Holding writes back until the sync**, in a preloaded library, makes a plain `kill` lose data too, and every read
  has to be patched.
- **Copying the disk** for `rollback` needs the node stopped for as long as the copy takes: a `pause` that the scenario
  does not have.
- **An undo journal.** Writes and syncs go to the real disk. Before each change, a preloaded library records how to take it
  back, which for an append is only the old size. Deleted files live on under a second name.

With the journal, `power_loss` and `rollback` are one operation: undo whatever was not durable at a given moment. It also
tells when each byte became durable, so a missing sync is caught in any run, even when peers hide the loss.

It costs about 3 µs of CPU for a write and its sync: 2.0 to 2.3 µs without it and 4.2 to 5.7 µs with it, for 4 KiB appends to
a memory-backed file, in three runs on a busy machine.

## A wrong guess

The first draft remembered which descriptors it had seen opened. Its tests use `dd` and the shell as the node, and half
of them failed, because those write through duplicates. A store that did the same would have lost nothing in a power loss,
and passed. Now the library asks the kernel what each descriptor is, and keeps no table.
