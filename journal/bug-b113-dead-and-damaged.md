# B113: one peer's damage kept sound nodes unhealthy

**Found by** an outside test of the admitted limits.

**How it showed.** Among four members, one died. Only one other had its last blocks, and those were damaged. Each sound node that restarted stayed `stalled`.

**Cause.** An answer counts only once the asker holds what it names. Nobody could fetch the damaged blocks, so two of four voters were silent.

**Fix.** Once mending has failed beyond its commit point, and no voter in touch has had those blocks, a voter names the tip before them, and says that it is behind on that stream.
It then counts like one that has lost its replicas: towards a quorum, but not as intact. The stream's origin still gets the full answer.

**A wrong first try** did so however many had the blocks. Two tests of a weak quorum's damage failed: a block that two voters held was given up without the governors.

**Tests.** `DeadMember.APeersDamagedEndLetsASoundNodeGetHealthy`. `DeadMember.APeerWithADamagedEndVouchesForNoWipedNode` guards the limit.

**Cost.** Such a voter counts as a lost disk towards the bound on faults. If the dead member is removed, its stream may now end before those blocks, as it always could among more voters.

## The holder

The holder keeps the damaged blocks, since [damage may pass](bug-passing-damage.md). At first it stayed `stalled` meanwhile. But blocks that no other voter has had are not committed, so no ledger waits for them. They now count only as damaged bytes: `DeadMember.TheOnlyHolderOfADamagedEndGetsHealthy`.
