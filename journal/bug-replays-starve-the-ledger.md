# Replays starved the live ledger

**How it showed.** Three members sent 10 MB/s each. One node's reads took 1 ms, and subscribers replayed its store from the beginning. Its live ledger became seconds late.

**Cause.** A small node has one thread for all subscribers' connections, and one that reads ahead. Replays used both. A live subscriber needs no disk, but it waited for a megabyte of each replay's reads.

**Options.** More threads would each hold a block of up to 16 MiB outside the budget. Asking the store whether a block is cached fails whenever a segment is finished, since its entries then leave the memory. Neither was built.

**Fix** (`e8283964`). A subscriber is *live* once it has caught up, until it has been behind for two seconds. All others read on threads of their own.

The live ledger's p99 in ms. Three runs each, in turn, on seven cores of a fresh 32-core machine:

| replays | `a2d779ac` | `5ac5a3d1` | replayed, MB/s |
| --- | --- | --- | --- |
| none | 85, 85, 85 | 85, 85, 85 | |
| 1 | 1,143, 2,720, 2,494 | 85, 85, 85 | 19 to 25 → 27 |
| 50 | 7,054, 7,692, 7,692 | 93, 85, 93 | 28 → 28 |

**Tests.** `tests/shipping/hung_read_test.py`: a live subscriber gets a new batch while a replay's read hangs.

**Cost.** One more thread in a small node.

## What is left

A ledger that reconnects beside fifty replays is one of them until it has caught up, and gets only its share of the disk. A replay reads one block at a time, so its rate is a block for each seek.
A replay whose client reads slowly can still use up the subscribers' common budget.
