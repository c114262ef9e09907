# A reader of a lost, longer history was told nothing

**Found by** the fault simulator: seed 441 of 37fd3e2e.

**How it showed.** A ledger read five batches tentatively at their origin, which then lost its disk and saved only four in their place. The ledger got neither those nor an error.
Its commits were refused, so its consumer held the stream for ever.

**Cause.** A position was compared with the copy only once the copy had reached it.

**Fix.** An origin that is in service knows that no later batch stands anywhere. It answers a position beyond its log with `OTHER_HISTORY`, if that has a hash. One without a hash still waits.

**Tests.** `StreamFaults.AnotherHistoryThatWasLongerThanTheOriginsOwn`, and `StreamFaults.NoneForAPositionThatTheOriginHasYetToRecoverOrToReach` for what must not change.

**Cost.** None.

## At other nodes

Those cannot tell such a reader from one that comes from a quicker node, since a position names no epoch. So they ask the origin where its log ends (`engine/end_inquiry.h`).
Its note counts only if it echoes a pulse from after the reader came, so no time limit is involved. It must also name the node's own committed end, in the origin's present epoch.

That word is unsigned, and may be a lie. So it counts only for tentative readers, whom their origin can fail anyway. A reader of committed batches gets `STALLED` instead, with that word. It is thus told, takes nothing back, and goes on if the origin has lied.

**Tests.** `StreamFaults.AnotherHistoryThatWasLongerAlsoAtAnotherNode`, `StreamFaults.StalledForAReaderOfCommitsFromALongerHistory`, and `StreamFaults.NoneForAPositionFromAQuickerNode` for what must not change.
