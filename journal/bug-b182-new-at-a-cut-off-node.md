# B182: a new reader at a node that is cut off gets old batches

**Found by** outside tests of 0.6.0. It is open.

**How it shows.** `tail --from new` begins at once at a node that has been cut off for half a minute, and later prints all that the others have committed meanwhile. A node that was paused does the same.

**Cause.** A node that has once caught up is sure of a stream's end without a report of the voters.

**Tried, and undone (f1c3073e).** The node was sure only while in touch. Otherwise the reader waited, and the voters later said how far the stream had been committed at the time of the call. That passed the outside script.
But a waiting reader has no cursor, and the time of its call is only in the node's memory. An outside test of the fix restarted the node, the libraries called again, and the readers missed batches in silence. That is worse than old batches. The reader was also no longer told why it waits.

**Left to try.** Let the request say how long its reader has waited already, and hold back only readers that say so. A reader at a node that is starting waits without a cursor too, so this may close a gap there as well.

**Test.** `KnownIssueOfANewReader.…`, expected to fail.
