# A large trim paused saving and delivery

**How it showed.** A node on ext4 trimmed 6 GB that no page cache held, while each member sent 1 MB/s. Its receipts and deliveries waited for up to 0.8 s.

**Cause.** The sync that made a trim durable also unlinked its segments, and so did the planning of spares, under the same lock. The kernel takes about a sixth of a second for each GB.

**Options.** A thread only for removing would be one more in each of a thousand nodes. One long job on the upkeep's thread would hold up the records, and with them the lease. Neither was built.

**Fix** (`f127afbe`). A sync only gives segments up. `Archive::tidy` removes them on the upkeep's thread, in steps of 64 files or 64 MiB, or one larger file. Each step is a job of its own.
An unfinished segment is still removed within the sync, since no later manifest says where it ends. A cut makes one step too, since it may be what empties a full disk.

Three runs each, in turn, on 18 cores of a fresh 32-core machine, in ms:

| | slowest receipt | slowest delivery | spent in `unlink` |
| --- | --- | --- | --- |
| before the trim, both | 6 to 15 | 85 to 93 | |
| `a2d779ac` | 481, 524, 240 | 741, 809, 441 | 1,060, 1,086, 643 |
| `5ac5a3d1` | 143, 110, 93 | 202, 170, 170 | 1,329, 1,078, 865 |

**Tests.** `AgingLog.LeavesALargeTrimToShortStepsForWhichNoSyncWaits`, and `Indexed.LosesNothingWhereverPowerFailsWhileItFoldsUnfoldsAndRemoves`.

**Cost.** Room comes free up to two seconds later.

## What is left

A pause of about 100 ms remains, where the aim is none. That is about what one segment of 512 MiB takes to unlink, so we guess that ext4's journal makes a sync wait for the file that is being removed.
We did not trace it, nor try a larger trim. Truncating a file in slices before it is removed would be the next thing to try.
It was [tried since](reading-old-blocks.md#four-real-nodes), and needed rests between the slices.
