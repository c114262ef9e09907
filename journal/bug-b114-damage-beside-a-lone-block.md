# B114: committed batches stayed damaged beside a block that nobody else had

**Found by** a tester of the core ([a dead member's damage](bug-damage-of-a-dead-member.md)) and a reader of the simulator ([damage across an end](bug-short-copy-of-a-closed-stream.md#damage-across-the-end)).

**How it showed.** One hole covered committed blocks and a later one that only this node had. Its ledger stayed at `DAMAGED`, though every peer held what it wanted.

**Cause.** Mending needed the hash at the hole's end. Earlier tries took a peer's or the governors' hash, and could join two histories.

**Fix.** A node now has a hash of its own: the record of commits names a block of this very copy, in the same store. A hole is divided there, and the first part is mended from that hash. Nothing is cut.
The origin log is left out, since it is on another disk than that record.

The same report had readers stay at `DAMAGED` for a void block. Epochs had ended that, since an epoch block now stands in its place. `LostBlock.IsDroppedThoughItIsDamaged` holds it.

**Tests.** `DeadMember.…`, `Departure.DamageIsMendedUpToTheEnd…`, `Departure.DamageAcrossTheEnd…` and `DamageAcrossAnEnd.…`, which were expected to fail.

**Cost.** None.

## What is left

Blocks that the node had not recorded as committed have no such hash, as after a crash within a second of their commit. The test is `KnownIssueOfADeadMember.ADamagedEndIsMendedThoughItsCommitsWereNotRecorded`.
