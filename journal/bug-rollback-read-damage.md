# Release 0.2.0 took a newer store for a damaged one

**Found by** an outside test of the upgrade. After going back, a node reported its own log as damaged.

**Cause.** Epoch blocks were stored under disk format 6, which has none.

**Fix.** The disk format is 7. The first start rewrites the manifests and records under that number, so 0.2.0 refuses the store.

**Cost, and what is left.** Going back needs a copy of the data directories.

**Test.** `upgrade.Format6` requires the new number in every copy, with a loss of power at each step.
