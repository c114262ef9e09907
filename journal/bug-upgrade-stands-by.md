# The upgrade left nodes with several addresses standing by

**Found by** an outside test of the operator's tools.

**How it showed.** Four members of 0.2.0 listed two addresses each. After the documented upgrade all were `standby`, until three operators had run `declare-current`.

**Cause.** Earlier releases left no mark that this one reads, so an upgraded disk looks like one after a reboot. If a quorum has several addresses, such a disk may be a second site's copy, and waits for intact voters. There were none.

**A fix that we undid.** Commit 236d0d2b, "Take no upgraded disk for a spare", let such disks go on once they had heard every voter. But a copy from before the upgrade looks just the same.
Standbys that were seeded from such copies [formed a second network](bug-standbys-from-an-old-copy.md), and replaced a committed batch. That loss is worse than this wait.
A node still notes that it was just upgraded, but only for [old revocations](bug-upgrade-reopens-revocations.md).

**What is left.** The nodes stand by as before. [The upgrade](../docs/upgrades.md) now has the step: a quorum of those members runs `declare-current`, each at its first node.

**Tests.** `UpgradedDisks.GoOnOnceAQuorumIsDeclaredCurrent` follows that step. The two tests of an upgrade without an operator went with the fix.
