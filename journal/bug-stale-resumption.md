# A resumption that came too late made two orders

**Found by** a second reader of the order, on real processes.

**How it showed.** Two of four voters were paused, and the order said that it waited. `roster resume-order` was proposed. The voters came back, the order went on, and then the roster was applied.
Nobody refused it. Every node that was up stopped its order for good. One that had been down took the roster's cut, which was not the others', and six seconds later went on from theirs.

**Cause.** Only the command looked at the order, when it made the proposal. Signing takes hours, and the command cannot tell a wait from a standstill.

**Fix.** A node refuses the roster if it has a later cut. A voter prevotes for it only if it has none, and has heard a quorum for a lease in which no cut came (`src/custody/ordering/standstill.h`).
Without that lease, voters that return to a roster which was applied in their absence commit it while they also decide the next cut.
A voter drops a roster that it no longer approves, unless that is locked. Otherwise it would keep every later roster out. A page of cuts now replaces all files that begin within it, so a second resumption mends a node that took the first.

| option | why not |
| --- | --- |
| Check only at the node that is given the roster. | That may be the one that lags. |
| Let a voter refuse while it has accepted a slot that is not decided. | It would close the gap below. But a standstill can leave such voters, and the last resort must work then. |

**Tests.** `StaleResumption.…`. Each fails without its part of the fix.

**Cost.** A resumption takes up to a lease longer. No format changes.

## What is left

[A later fix](bug-b157-replaced-cuts.md) has closed these gaps, and no longer lets a second resumption replace the first's cut. An order that had stood for a lease beside a quorum could still go on in the very second in which the roster committed. So could one whose later cut only a few voters had.
Nodes with the later cut then stopped, and said so.
