# A trim that waited for the disk erased what a new consumer held

**Found by** a tester of the clients, on real nodes with a slow disk.

**How it showed.** A consumer was created at the oldest batch, and a moment later the node erased that batch (P28). Its reader got `TRIMMED` on every run, and no member trimmed that stream again until it was removed.

**Cause.** The node asked its consumers, and then queued the trim behind the disk's other work. Until its turn came, the old batches were still offered.

**Fix.** The job only compares the floor with the copy. The node trims when that comes back, if its consumers have still passed the floor, and the floor still stands. A jump to the end of a closed stream asks them again too.

**Test.** `Floor.IsNotTrimmedPastAConsumerThatComesWhileTheTrimWaitsForTheDisk`.

**Cost.** The index is now trimmed on the engine's thread. That was not measured.
