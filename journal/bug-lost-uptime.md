# A node that was killed stayed new for too long

**Found by** the audit, with seed 35013.

**How it showed.** Two members had been killed in their first retention, of 15 s. After 16 and 17 s of running time they still followed the floors at once, as only a new node may.
One had held a batch for only 11.5 s of its running time. That breaks P62. By the clock nothing went early, and a named consumer holds its batches all the same.

**Cause.** `Ages` counts the uptime, but leaves it to be stored with the node's next write of its memory, which in service comes about once a second. A kill loses the rest.
That makes a block seem younger, which is safe. But it makes the node seem younger too, and `has_short_memory` lets a young node trim without waiting. The losses add up over the kills.

**Test.** `Retention.IsNotShortenedByKills`. A node that has run for 18 s in one spell keeps a batch that it has held for 7 s. After eighteen spells of a second, it trimmed it.

**Fix.** [A young node waits for the retention like any other](bug-orders-erased-sound-copies.md). Lost uptime now only keeps a batch for longer.
