# A member that lacked a block which was damaged everywhere told nobody

**Found by** a tester of the promises, on real processes.

**How it showed.** A member was stopped while a majority took three batches, and the second was then damaged at every holder. The holders' readers got `DAMAGED`. That member's reader got the first, and then nothing,
and its status said that everyone was current. It breaks P22, P54 and P56.

**Cause.** A node reported only damage of its own copy. And a member's holdings end at its first damage, so the roll call found nobody with more.

**Fix.** A node whose stream stands still, and may go further, asks a peer for the seal of the next block (`src/custody/checking/remote_damage.h`). One that has synced more, and can show neither that seal nor a floor beyond it, has it damaged.
On the word of a third of the voters, a node that has started stays unready, until the governors give the block up or the operator waives the stream. On theirs or the origin's, its readers get `INCOMPLETE` after a lease,
and its status and log say why. No format changes.

**Tests.** `DamagedEverywhere.…` and `ADeadOriginsDamagedBlock.…`. The fault simulator now takes `INCOMPLETE` of an open stream for true if a next block exists, and those members' disks have come to harm.

**Cost.** At most one round of questions in a heartbeat. Beside an origin that is starting, readiness may come three exchanges later. A hostile origin can have its own stream reported.

**Its limits.** Fewer holders look like liars, as [mute ones](bug-healthy-too-soon.md#what-cannot-be-mended) do.

## What is left

The first peer is drawn by lot, so where the origin does not answer and few have had the block, a node may be healthy before it finds one. That breaks P56.
In the engine's test network, with three holders among eight live members, it happened in 1 start of 60 beside a dead origin, and in 2 of 30 beside an expelled one. Each start reported the damage in the end.
Asking every voter before the roll call closes might mend it. [That came later](health-without-time-outs.md).
