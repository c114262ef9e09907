# The upgrade reopened revocations

**Found by** an outside test of the operator's tools.

**How it showed.** A thief's batch was only at its origin, which was down. The governors revoked its producer under 0.2.0. Much later all nodes started upgraded, and that batch committed.

**Cause.** A revocation of 0.2.0 has no boundary. The voters set one after the upgrade, as for a new revocation, and so from all that the origin had sent them by then.

**Fix.** An upgraded voter notes the first block with such a batch that it takes, unless the governors had ratified that height. It wants the boundary before that block, for which it has never voted, and offers its tentative readers nothing new meanwhile. The origin then sets the batch aside as usual.
If no quorum agrees within two leases, the voter gives in: enough voters had that block before the upgrade, so it may be committed.

We did not have the voters refuse the block, as 0.2.0 did. After the upgrade every voter's answer is needed, and the origin's counts only at a node that holds what it names. The stream would have stayed frozen.

A key that 0.2.0 retired has its last block named in the roster, which binds already. An expelled member's stream that had no end is ended from what the voters hold, as ever.

**Tests.** `UpgradedRevocation.…`.

**Cost.** That stream stays frozen for two more leases if many voters lacked a genuine batch of the revoked producer. A genuine batch that too few had is set aside.

## A second fix

The batch still passed if other voters lost a disk, rebooted or were away, so that the rest were no quorum within those two leases. And a voter on an old backup called a batch late for which it had once voted.

A voter now records which roster its disk had under the earlier release. Only if that has the revocation does it want the earlier boundary, and no reboot changes that. Any other voter that takes the block cannot tell, and proposes nothing.
Both kinds go along with a boundary for which v − q + 1 voters have prevoted. Every quorum has one of those, so nothing beyond it is committed, and no other boundary could win.

They give in only after eight leases in which every voter was there and had caught up. That is needed if each had got to another batch of that producer.

**Cost.** If those present cannot tell, that one stream stays frozen until the absent return or are suspended. The alarm names them.

## Retired keys

The same story with a member's retired key delivered nothing false. But the origin kept its blocks beyond the named one, which no voter takes. So none became current on that stream, it stayed frozen, and all nodes said `stalled`.
The origin now drops them as orphans when it starts, and saves their batches again. The test is `UpgradedRevocation.OfAMembersKeyHasItsNodeDropTheBlocksBeyondTheNamedOne`.

## Why the rest cannot be mended

If fewer than v − q + 1 voters come with a disk that had the revocation, the origin and the rest are a quorum. They may have committed the batch, and have been restored from backups since, which is within the bound.

`UpgradedBackups.…` has that scene with a genuine batch, and `UpgradedRevocation.ThatOnlyOneVoterRemembersBindsOnlyFromTheUpgradeOn` with a thief's. All five disks hold the same in both. A rule that refuses the second batch gives up a committed one in the first.
So such a revocation binds as a new one does, from its boundary on, and limit 9 says so. Between two voters, the origin's word alone lets the batch pass.
