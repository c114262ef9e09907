# Status briefly blamed members that kept up

**Found by** an outside test of operations. It is a remainder of [B75](bug-b75-status-blames-the-innocent.md).

**How it showed.** Beside the member whose consumer had stopped, `pinned_by` now and then named others.

**Cause.** Their last answers were compared with a goal that had only just risen.

**Fix.** They are compared with the goal of at least half a lease ago. Only if that names nobody, and the node's own consumers keep up, does the present goal count.

**Test.** `AStoppedLedger.GetsNoMemberNamedThatKeepsUp`.
