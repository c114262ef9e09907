# Two starts beside read errors lost the last saved block

**Found by** the fault simulator, with seed 33030916. It has not been shown on real processes.

**How it showed.** A node's disk refused reads for two seconds, during which it was started three times. Afterwards it doubted a disk that had come to no harm. Its log had lost its last block, which may be on no other disk.

**Cause.** The first start could read only the oldest of the manifest's three copies. It found the later block in the segment, but [L2's fix](bug-l2-read-errors.md) wrote that old manifest over the two unread copies first,
and then the start broke off. The second start saw three copies that agreed, could not read the segment, and took all beyond that manifest for unconfirmed, and so for void.

**Fix.** A manifest that may be old is not renewed. Renewing only guards what a start cuts off, and beside such a manifest it cuts off nothing. Its first sync writes all three copies anyway, with all that it has found.

**Test.** `Unreadable.AStartThatBreaksOffBesideTwoUnreadCopies…`, which breaks the first start off at every read.

**Cost.** None.

## A record that went back

**Found by** a second reader of the fix, in tests of the store. It has not been shown on real processes, nor what a client would see of it.

A crash leaves a record's new value in only one copy. A start writes what it finds to both, but went on if it lacked the room or a descriptor for that. Its run then acted on one value,
and a later start that could read only the other copy got the other. Now a start goes on without that write only if no twin can hold another value. The tests are `HalfWrittenRecord.…`.

**Cost.** On a disk that is quite full, a record's copy that cannot be read keeps the node from starting until there is room to replace it, as one of the manifest already did.
