# `oldest` and `new` began at sequence 1, or never

**Found by** a tester of the clients, on real processes.

**How it showed.** A reader that was started along with a new or wiped node got `TRIMMED` for every stream that had a floor. A consumer that was created so was stored at sequence 1, never read,
and kept every member from trimming. And at a node that waited for an absent member, `tail` printed nothing at all. That breaks P17, P23 and P29.

**Cause.** The positions were fixed as soon as the node could save. That has nothing to do with whether it knows where the streams begin: it comes too soon for floors, and since L1 it may come very late.

**Fix.** A stream is placed once it has grown since the start, or the node has caught up with it, or has had time to fetch its floor. Only a recovery delays all streams, and `tail` says so.

**Tests.** `test_the_oldest_batch_of_a_wiped_node_lies_at_the_floor` and ~~Delivery.FromTheOldestBatchDoesNotWaitForAnAbsentMember~~.

**Cost.** Such a subscription waits for a lease after a start beside a dead member, and for three at most once the node hears a majority.

## Faults in the fix

**Found by** a second reader of the fix, on real processes. The first rule was to wait for every empty stream with which the node was catching up, for however long.

| how it showed | test |
| --- | --- |
| While a newcomer was starting, `tail --from new` at another member waited in silence, and missed the eight batches that were saved meanwhile. | `Newcomer.ThatCannotSaveYet…` |
| On an old disk the streams are not empty, so readers and a new consumer were placed below the floor, and got `TRIMMED`. | `test_the_oldest_batch_on_an_old_disk_lies_at_the_floor` |
| At a node that had heard no majority since its start, one empty stream kept `tail` from printing any. | `test_reading_begins_without_a_majority…` |

A node that takes longer than those leases to get a floor places its readers too early, and they get `TRIMMED`.

## The wait was an error

**Found by** the check of the promises, in seed 29203.

For a lease after a start beside a dead member the call got `UNAVAILABLE`, and a client without our libraries gave up. Now the call waits. `new` is fixed when the call comes, and rises only to a floor,
so the wait for one stream loses nothing of another. A recovery may last for ever, and still answers `UNAVAILABLE` with its reason.
The tests are `Delivery.FromNewBatchesWaits…` and `Opening.…`.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
