# A reader waited in silence at a short copy of a closed stream

**Found by** a second reader of the fault simulator's rules. The simulator had met it, and two of its rules excused it.

A node has missed the end of a removed member's stream, and the governors have that stream trimmed. The others erase it, so the rest never comes.
The node keeps its part for as long as a named consumer has not passed it, `(lost)` stands in for one, or its start has not ended.
Its other readers got to the end of that part, and then heard nothing, for ever if that consumer was idle. That breaks P22. No batch was lost or wrong.

**Cause.** The report that an end does not come was dropped once the stream was trimmed, because `TRIMMED` would follow. But that follows only when the copy is erased.

**Fix.** After three leases in which such a copy has not grown, its readers get `INCOMPLETE`, and the log says what keeps the copy. The simulator now excuses the wait only if it is reported.

**Test.** `Departure.AReaderIsToldThatNoMoreComes…`, which fails without the fix.

**Cost.** None that we know of.

At first the report also came while the rest was arriving from a member that had kept it; a reader of the fix found that. Bytes that arrive now put it off, for twenty leases at most.
The test is `Departure.AReaderIsNotToldSoWhileTheRestIsArriving`.

## Damage across the end

The same reader found a sibling of `Departure.DamageIsMendedUpToTheEndThoughNobodyHasWhatLayBeyond`. One node holds blocks beyond the end that the governors named, which no other member has, and the origin is gone.
If one stretch of damage there reached across that end, and an intact block followed, it was never mended, although peers had all up to the end (P25). Readers of that node got `DAMAGED`.

**Cause.** Mending goes backwards from the end of the damage, and nobody has that part. Cutting the copy would erase the last copy of a saved block.

**Fix.** Such damage is mended backwards from the roster's hash. That could join two histories in one copy. So in a closed stream the store closes a hole only with a block that follows the one before it.

**Tests.** `Departure.DamageAcrossTheEnd…` and `DamagedAcrossANamedTip.…`.

**Cost.** Each step of mending a closed stream reads one more block. The part beyond the end stays damaged, and is reported, until the stream is trimmed.
