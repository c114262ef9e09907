# The fix for L6 cost `thousand` five cores

**Found by** the lab.

**How it showed.** On an idle machine of 32 cores `thousand` refused 325 batches at `343851b`, with a p99 of 12 s. At `88358b7` it had refused none. The nodes left hardly a core idle.

**Cause.** Since [L6](bug-l6-delivered-unsynced.md) a node syncs its replicas for nearly every block, and each sync writes the manifest twice. Among a thousand members that is 100 kB a copy, for a block
of a kilobyte. In a profile of both commits at half the load, the nodes took 18.4 and 23.7 cores, and the thread for those syncs had 17% of the machine.

**Fix.** Above 160 members, the pause between two syncs grows with the manifest. A node so writes no more of it in a second among a thousand than among two hundred.

**Tests.** A bound on the syncs' rate, which went [once they had become small](small-rates.md), and `thousand` itself: see [what the fixes cost](what-the-fixes-cost.md).

**Cost.** Among a thousand, a delivery waits for up to a fifth of the longest round trip, and not a 32nd. Nothing changes up to 160 members.
