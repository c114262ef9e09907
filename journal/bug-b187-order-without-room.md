# B187: with the order on, full disks never came free

**Found by** outside tests of 0.6.0.

**How it showed.** Four members filled their disks, by overload, by an absence, or for a forgotten consumer. Once that had ended, all stayed `disk_full` for good, with hundreds of committed batches in no cut. Restarts did not help.

**Cause.** Nothing is trimmed above the last cut. A cut takes entries in a quorum's streams, and those were written only while the door was open to batches, and had no room of their own.
Whatever came free went to waiting batches at once, so cuts became rare, and in the end the disks held only unordered batches.

**Fix.** The order goes before new batches, in three places.

1. A voter keeps as much room free as its unordered batches take, and a 64th of the disk. It shares out the rest, and its note tells each origin the offset up to which that stream may grow. An origin takes no batch beyond what a quorum allows (`custody/ordering/allowances.h`).
2. A voter writes entries while batches are refused for want of room.
3. Blocks without batches may take a quarter of what batches must leave.

| we did not choose | why |
| --- | --- |
| Only a reserve for entries | An entry commits only after the batches before it, and an origin may be a lease ahead of full peers. |
| A limit on the time for which a batch is unordered | An order that stands would stop the streams' readers too, with disks that are nearly empty. |
| Each origin going by its own disk | The disks that count are a quorum's, and they may be smaller. |
| Allowances without the 64th | It was tried. The disks came free, but the last block of each origin did not fit, so the order waited for the next trim: 6 to 9 s with a retention of 5. |

An offset, unlike an amount, stays true while the note travels. Half of the room goes to all alike and half by what each stream holds, or one busy origin among a thousand would be held up.

**Tests.** `OrderThatStoodUntilTheDisksWereFull.GoesOnByItself`, which was an expected failure; `OrderOnSmallDisks.HasEveryBatchWhileAConsumerKeepsThemFull`; `OrderUnderOverload.GoesBeforeNewBatches`; `Room.IsLeftForBlocksWithoutBatches`.

**Cost.** With the order on, a voter's note has about eight more bytes, and batches get a 64th less of each disk. While the order stands, batches are refused once the unordered ones take as much as is still free. Before, that was when the disks were full.

## What is left

Voters of 0.6.0 give no allowance, and its origins heed none. Disks that they have already filled with unordered batches still need more room, or `roster resume-order`.
