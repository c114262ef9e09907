# Standbys that were seeded from before the upgrade formed a second network

**Found by** a tester of [the fix for upgraded disks](bug-upgrade-stands-by.md), which caused it.

**How it showed.** Four members upgrade. Later each seeds a second site from its copy of 0.2.0, with the newest roster. The second nodes reach each other, but the first ones are cut off from them, or down.
Within four seconds they serve, with no operator's word. One sequence then had two batches, each with a valid certificate. With copies from after the upgrade they stand by.

**Cause.** A disk that had not been current since its upgrade was no spare. A copy from before the upgrade kept that exemption for ever.

**Fix.** The exemption, which came with 236d0d2b, is gone.

**Test.** `UpgradedDisks.StaySparesSinceAllMayBeCopies`.

**Cost.** If a quorum lists several addresses, the upgrade needs `declare-current`.
