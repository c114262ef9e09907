# Tests on a slow host

CI's host can lose half of its cores for minutes, and runs every test under AddressSanitizer too. The tests outside the lab were read for what they ask of the clock, and then run on few cores, with and without pauses of up to four seconds.

## What failed

| seen | cause | now |
| --- | --- | --- |
| Both tests of `Failover`, and `HostileFlood.OfCrumbsAndOfRequestsForThem`, with eleven sanitized networks on four shared cores | `Load::flows` gave the readers 60 s. In a repeat they were up to 10,239 batches behind, and caught up steadily, once in 54 s. | `counts_down` waits for as long as the amount gets nearer. |
| The rolling upgrade, once in three paused runs | It looked once whether all members hear each other. | It waits for such a moment. |
| A test of records, once, paused | The output of `cut get`, with both streams, was no certificate. That output was not kept, and 1,350 paused runs of the command printed nothing else. The likely cause is a notice: the command's own that it waits, or gRPC's at a slow exit, which test programs printed in eight logs. | The harnesses leave those notices out. The cause is not proven. |

## What was only read

**Steps within a lease.** Fourteen tests stop a quorum and then save a batch, for which they had a few seconds. Five more must save a first batch within a timeout that has to expire later.

| option | verdict |
| --- | --- |
| Begin again with a new network if the lease has run out | A retry, which would also hide a lease that ends too soon. |
| A setting for the lease | An option of the product that only tests need. |
| Drop the stream's datagrams, and let heartbeats pass | They are sealed, and differ only in size. |
| Slow that process's steady clock for those steps, from a preloaded library | Chosen: `tests/slow_clock`. At 1/25 the steps have over a minute. Afterwards the clock jumps ahead, as after a pause. |

The same clock lets a slow Python client exceed a node's rate.

**A retention of one second.** Six tests saved a batch and then began an archive, which had to come before the trim. They now shorten the retention afterwards.

**`tallyrun up`** gave each question for a node's status 100 ms, on a new connection. It now gives three seconds.

## What is left

Some tests give an unwanted event a fixed time to happen, and so prove less on a slow host, though they pass: `Hostile.AProducerThatNeverReadsIsReadNoFurther`, `Flood.OfReadsOnManyThreadsStaysWithinTheLeastLimit`,
the pauses in two tests of `HostileFlood`, and the `tail` that must print nothing in `cuts_test.py`. Commands keep their default timeouts, of which the shortest is the three seconds of `status`.
