# S6: one paused voter voided a revocation

**Found by** the outside review of 88358b7.

## How it showed

A node was paused while the others got a revocation. Forty seconds later it went on, took a thief's new payment, and vouched for it: all delivered it.
Among four to six members, a voter that was cut off together with the thief did the same.

## The cause

The grace ran from when the node last *read* that a majority had no newer roster, and after a pause it read old heartbeats. And a voter vouched for
whatever it held, also for what it had taken without knowing whether its roster was the latest.

## The fix

The grace runs from the last renewal of the node's own lease. That echoes a counter which the node raised at a known time, so it cannot be stale.

What a node takes after the grace, it takes with a **reservation**: the version of its roster then, which it keeps on disk and names in each reply about
those blocks. An asker does not count a reply whose roster predates a revocation or a retirement at that origin. The next renewal lifts the reservation,
unless such a roster has come. See `custody/delivering/vouching.h`.

At first the reservation was in the `custody` record, on the other disk. A review showed that a crash, or the loss of that disk, left the block without it,
and all took the thief's payment. It is now a record of the replicas' store, written before the block.

## The tests

Two `Revocation.BindsThoughACutOffVoter…` stories, `Revocation.BindsAtANodeThatWasPausedMeanwhile` and *CutOffVoter.DoesNotVouchForWhatItTookMeanwhile*. The fault simulator now demands that a revocation binds
once a majority has had it for three leases, and no longer only once all have.

## The cost

- A reply about a chain has one more field, and the replicas' store one more record. When a node without a lease first takes a block of a stream, that block waits for the record's two syncs.
- The grace is shorter by the age of the last renewal, and a node that has no lease grants none. It then asks the voters.
- A voter that missed a revocation does not count for that stream's later blocks, until those that it took meanwhile are trimmed.

## A fault in the fix

**Found by** a reviewer of the fixes of S1 to S11.

With one voter paused, three ledgers still read a payment that a thief had signed 40 s after the revocation. The voter filled in its reservation when a question came, and looked for the block afterwards, on another thread.
A block that it took in between was reported as held, without one. The reservation is now filled in last: *Revocation.BindsThoughACutOffVoterTakesABlockBetween…*. That costs nothing.
