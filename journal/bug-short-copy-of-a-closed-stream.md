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

The same reader found this. Most of it [was mended later](bug-b114-damage-beside-a-lone-block.md). One node holds blocks beyond the end that the governors named, which no other member has, and the origin is gone.
If one stretch of damage there reaches across that end, it is not mended, although peers have all up to the end (P25). Readers of that node get `DAMAGED`.

**Cause.** Mending goes backwards from the end of the damage, and nobody has that part.

**Two fixes were undone**, since this bug costs only time. Cutting the copy [erased intact blocks](bug-passing-damage.md). Mending backwards from the roster's hash [joined two histories](bug-passing-damage.md#two-histories).

Moving that node's replicas aside ends the wait. The tests are *KnownIssueOfADeparture.…* and *KnownIssueOfAnExpelledMember.…*.

The fault simulator does not excuse it. *KnownIssueOfDamageAcrossAnEnd.…* tells the story with faults that seeds draw, and the oracle finds a lack of progress. So a new seed can fail by it, as 29516310 once did.

**Why the copy cannot be mended in place.** Take two runs in which a node has lost the segment around the end. In one, it had the named history. In the other, the stream had forked, the node alone had the other side, and the file comes back.
The node sees the same in both: its blocks before the hole, and the hash of its last one, which only the lost blocks could link to the end. Writing the named blocks into the hole is right in the first run. In the second it hides the only copy of saved batches, or joins two histories.
The header of a record has its block's hash, and would tell the runs apart. But a stretch of damage that spans two blocks has taken the header between them, and a lost file has taken all.

**What would be safe** is a second copy of that part, in a place of its own, from which readers are served while the first stays as it is. That was weighed, and not built. The part may be a whole segment, of up to 512 MB, so it cannot be kept in memory.
On disk it is a store with two copies of one stream. Reading, serving peers, comparing histories, trimming, the sharing of room, `verify`, and the governors' commands would each have to choose between them, and the choice changes when the end moves or the file returns.
Each of the two smaller fixes lost or mixed batches, and this bug only stops one node's readers, and tells them. Moving its replicas aside does the same by hand.

## A halted node

**Found by** the fault simulator, seed 32007503 of `growth`, and a second reader of the rule that excuses it. A node erased nothing while it recovered, since it may have lost a consumer.
If its own stream has forked, that recovery never ends. So it kept a closed stream against the governors' word (P29), and the readers of a short copy got `INCOMPLETE` for good, and never `TRIMMED`.

**The fix.** Once every member has answered or is waived, a halted node takes its consumers from their word, as at the end of a recovery. It then erases what those have passed.
If it may have lost some, it lists `(lost)`, which the operator can now remove there. That call answers `UNAVAILABLE`, since no majority confirms anything of a halted start, but it takes effect until the next start.
The simulator's excuse is gone. The tests are `AHaltedOrigin.ErasesAClosedStream…` and `AHaltedOriginThatHadAConsumer.…`.

**Cost.** No format changes. Beside a dead member it takes a waiver, and `(lost)` must be removed again after each start.
