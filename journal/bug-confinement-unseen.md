# A test missed the lab's confinement

**Found by** CI, on 00946449. `Lab.ConfinesTheNodesToOneCoreAndReleasesThem` saw a node on all cores throughout, though the lab confines it for three seconds.

**Cause.** Before each look at the node, the test read the command line of every process on the machine. At a load near 200, a script that does the same took 0.17 s at the median of 315 searches, and 2.96 s at worst. One slow search can thus span the whole confinement. We did not reproduce the failure itself. The lab binds the nodes from a thread of raised priority, and we found no path that skips this.

We first guessed that `cmdline` waits for starved processes' memory locks. But reading `comm` was just as slow.

**Fix.** The test finds a node once, as the lab starts it, and then asks only for that node's cores. Its run and its assertion are the same.
