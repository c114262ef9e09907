# B1: a client's flood took a node past 192 MB

**Found by** CI, where `Flood.ThatFillsEveryBoundAtOnceStaysWithinTheLeastLimit` peaked at 202 MB.

**Causes.** Each store's cache kept its newest block whatever its size, so two largest blocks lay outside the caches' 5 MB.
A node that had grown threads told the allocator to keep all that was freed, although its limit had not grown. And the purger began only at half the limit.

**Fix.** A cache keeps no block that is larger than itself. A node below 384 MB keeps no freed memory, and the purger keeps all 192 MB that are set aside free of it.

| on a busy machine | runs | peak, MB |
| --- | --- | --- |
| before | 9 | 164 to 185 |
| freed memory is not kept | 4 | 166 to 190 |
| the caches keep to their bounds | 4 | 140 to 175 |
| both | 4 | 146 to 154 |
| both, and no huge pages (not adopted) | 4 | 148 to 157 |
| both, and the earlier purge | 10 | 144 to 162 |
| the same, with all on one core | 3 | 149 to 165 |
| at f75f6daf, at a load of 50 to 100 | 12 | 130 to 162 |

`HostileFlood.OfTheLargestParcelsOfFalseOrphans` had failed twice in ten runs of the suite. It then passed 25 of 25 by itself.

**Cost.** At the default limit, each reader reads a block of over 7 MB from the page cache. That was not timed.

**Tests.** `Archives.KeepNoBlockInMemoryThatIsLargerThanTheirCache` and `Budget.LetsAFastNodeKeepFreedMemoryOnlyIfItsLimitHasRoomForThat`.
