# Three ways in which a commit made a consumer skip or repeat

**How they showed.**

1. `tail --consumer books > file` committed batches that were only in the page cache. `strace` showed no sync at all. A loss of power keeps the commit and loses the lines.
2. A commit of position 5 in a stream of one batch was confirmed. Batches 2 to 4 were then saved, never read, and free to be trimmed. It did not matter whose stream it was.
3. A commit of position 2 after a confirmed one of 4 moved the consumer back. A call that was held up in a broken connection does just that.

## The file

| option | cost |
| --- | --- |
| sync after each batch, where it is flushed | a sync for each batch, on the thread that reads |
| **sync before each commit, on the committer's thread** | one for each commit, which takes a second anyway; reading goes on |

After a failed sync nothing more is committed, since a second sync can succeed though the first has dropped the pages.

## Positions that the node cannot check

A position is stored only if the stream is known to reach it. One that is not gets as long as a commit takes anyway, and then `UNAVAILABLE`. In the node's own stream it gets `FAILED_PRECONDITION`.

| option | why not |
| --- | --- |
| check only the node's own stream | the same slip in another stream skips just as silently |
| lower the position to the end of the copy, and confirm | the consumer then repeats what it had committed |
| refuse the whole commit | a ledger commits all streams at once, so one stream that has stopped would hold back the trimming of all |
| **refuse that position, and store the others** | |

**A wrong guess.** At first only the node's copy counted. Seed 36 of the fault simulator showed a node whose copy of a closed and trimmed stream could never grow, and was kept for ever for a consumer that
could not commit past it. The roster's end and a signed floor prove a position as well as a copy does.

`Subscribe` can create a consumer ahead of the node, and its reader rightly waits. That position is now in doubt, like one on an old disk, until it is committed.

The hash of a position is not checked in a commit, which would read the disk on the engine's thread. The next subscription checks it, and reports `OTHER_HISTORY`.

## Late commits

| option | why not |
| --- | --- |
| number the commits | protects only clients that send numbers |
| ignore a position that is behind, and confirm | a ledger that was restored from a backup would believe that its batches are held again |
| **refuse it, unless the commit says `rewind`** | a program that goes back on purpose must now say so |

**What is left.** A rewind is not ordered against commits that are still on their way. So the old process must be gone before a restored one rewinds.

**Tests.** `Consumer.CannotPass…`, `Consumer.ThatBeganAhead…`, `Consumer.GoesBackOnlyIfItsCommitAsksForThat`, and `tail_test.py`, which makes the sync fail.
