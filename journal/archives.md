# Times in blocks, and archives

**The problem.** An auditor asks what was sent on a given day. Blocks had no time, nodes trim after the retention, and the output of `tail` proves nothing.

## The time

| option | why not |
| --- | --- |
| Each node notes when a block came | Members would disagree, and a node that catches up would date a week's blocks to one minute. |
| The origin's clock alone, with a binary search | After the clock is set back, the search passes over batches in silence. |
| A time that never falls | One wrong reading, such as 2099, would be the time of every later block. |
| **The clock, and the latest time so far** | Chosen. The first is shown, and the second is searched. The second costs one byte while the clock rises. After a wrong reading a search begins too early, which loses nothing. |

The stamp adds nine bytes to a block's 143. Old blocks are signed and cannot be rewritten, so a flag above the sixteen bits of `origin` says whether there is one. Further optional parts can have flags there too.
No rule of validity looks at the time: members would judge by different clocks.

`Seek` is a call of its own, and not a field of `Subscribe`. It only returns a cursor, so consumers, `start` and resuming needed no new case.

## The archive

A subscription's runs cannot be turned back into blocks, since they lack the seal. So `FetchBlocks` gives the stored bytes.

Signatures and the hash chain show any change, but not that the end was cut off, nor that the blocks were committed. So the archive follows cuts, and keeps the last certificate.
An archive can still be replaced by an older whole one, or begin later than it did. `verify` therefore prints each stream's range.

A block's file and place follow from its offset in the stream. After a crash the writer writes the same bytes to the same places, so it never truncates, and an old `index` that is put back destroys nothing.

A second reader found two faults in the first version. A cut leaves out a stream that was closed with `--trim`, so its last blocks were skipped in silence; such a stream now ends where the roster says.
And an archive from a backup could not go on, since its consumer was ahead; a start now rewinds it.
Five more followed: a stream that was first seen after a trim began late in silence; the writer went on behind a short file; `--once` succeeded at a node that was catching up;
`--since` skipped with `--from new`; and a second archive moved the first one's consumer. Each now waits or is refused.

One run, one local node, 600 batches of 1 MB, all in the page cache:

| | seconds | of CPU |
| --- | --- | --- |
| `archive --once` | 3.0, of which 2.0 are two commits of the consumer | 1.8 |
| `verify` | 0.27 | 0.27 |
| `tail --archive --raw`, into a pipe | 1.2 | 1.2 |

Hashing alone would take 0.19 s, so `verify` is near its limit. It has one thread for each stream. Small batches were not timed.
