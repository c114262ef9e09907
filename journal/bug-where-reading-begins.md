# `oldest` and `new` began at sequence 1, or never

**Found by** a tester of the clients, on real processes.

**How it showed.** A reader that was started along with a new or wiped node got `TRIMMED` for every stream that had a floor. A consumer that was created so was stored at sequence 1, never read,
and kept every member from trimming. And at a node that waited for an absent member, `tail` printed nothing at all. That breaks P17, P23 and P29.

**Cause.** The positions were fixed as soon as the node could save. That has nothing to do with whether it knows where the streams begin: it comes too soon for floors, and since L1 it may come very late.

**Fix.** A stream is placed once the node holds some of it, or has caught up with it. Only a recovery delays all streams, and `tail` says so.

**Tests.** `test_the_oldest_batch_of_a_wiped_node_lies_at_the_floor` and `Delivery.FromTheOldestBatchDoesNotWaitForAnAbsentMember`.

**Cost.** Such a subscription waits for up to a lease after a start if a dead member has saved nothing, and likewise for a few leases after a member is added.
