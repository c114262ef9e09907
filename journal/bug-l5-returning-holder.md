# L5: a waived holder that returned in time still forked the stream

**Found by** the outside review of 88358b7.

**How it showed.** A wiped node's operator waived the only holder of its batches. That member came back before the node had saved again, and
the node used sequence 1 a second time all the same. Some such forks were then known to one member only, and the others' readers waited in silence.

**Causes.**

- The holder's own note, which said that it held more, gave the lease. A waiting batch was saved before the proof had made its round trip.
- The waiver ended only while the node was surveying. So a holder whose seal made the node begin again was still waived, and was outrun.
- A fork was believed only on two seals that contradict each other. There are none if one history is under a retired key, or if the
  heights that both have are damaged and the new incarnation is the lower.

**The fix.**

- Any note ends a waiver. If it names more than the log has, and nothing has been saved since, the start begins again at once, and hears everyone.
- Until the first save, a member that names more gives no lease. That lasts for one lease, since it may be lying.
- An origin that has saved, and is shown a block of its own beyond its log, knows that it has forked. If the two seals would convince nobody else, it signs
  both for one height, and every member halts on that. Taking its bare word was tried first: a hostile origin then halted its stream at one member alone, in 17 seeds of 2,000.
- Found afterwards: a waiver that arrived a moment after the holder's return was taken for one of a liar, which is final. The node now refuses the first waiver of a member that
  it has not heard steadily for a lease, and says why.

**Tests.** ~~ReturningHolder.…~~, ~~ReturningFarHolder.…~~ and ~~LateHolder.…~~ in `src/engine/waiver_test.cpp`.

**Cost.** A waived member that comes back naming batches which it cannot supply must be waived once more, which is then final. One that has just come back takes two commands. No format changed.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
