# H5: large batches from many origins collapsed a healthy network

**Found by** the outside review of 88358b7.

**How it showed.** With no fault, eight members that offered batches of 16 MB carried a fifth of their optimum, and delivered after minutes.
A member behind 0.3 Mbit/s never ended a block.

**Causes.**

1. Every origin sent its block at its fair rate, so all were in progress together, and did not fit a receiver's memory. Receivers dropped them in turn, and fetched them again from the origins.
2. A block left at 1.1 times its stream's rate, and at 1.6 once a downlink overflowed. That is harmless for a moment, but these blocks take seconds.
3. The one block that a receiver favours kept its turn only by gaining 1/256 in a span of liveness, which is more than the narrow link carries.

**Fix.** Large blocks [line up](../docs/control.md#large-blocks), and those who wait lend their shares to those who send. A long block leaves without haste. The step of a turn is at most a sixteenth of the downlink.

That left the network collapsed after a crash or a cut, when receivers must fetch the blocks. Four more rules mend that.
A tail that nobody holds goes before new blocks. A round through the relays skips what is held by then. A receiver fetches only as many large blocks as fit. And live chunks of one do not push another out.

| simulated, one run each: share of the optimum | before | after |
| --- | --- | --- |
| 8 members, batches of 16 MB | 0.17 | 0.78 |
| 30 members, 4 MB | 0.25 | 0.77 |
| 12 unequal members, 0.1 to 16 MB | 0.25 | 0.81 |
| 8 members, 16 MB, one paused for a minute | 0.25 | 0.82 |
| 8 members, 16 MB, all killed once | 0.24, with the lineup alone | 0.63 |

The figures include the ramp, and with three senders among eight the optimum is out of reach: the other five download everything.

**What we did not do.** A turn before saving would refuse instead of delaying, but origins that begin in the same instant would still need an order afterwards. Reporting each receiver's memory would let one liar line everybody up.
So an origin assumes its own memory, or the default for the narrowest downlink if that is less. A member with less than the others falls back on fetching, and slows them as any slow receiver does.

**Memory.** Besides its share and the one block that may come on top, the multicast holds a second copy of a block while it joins its pieces, and what it has already sent of its own.
Each store's cache keeps its newest block, however large. Verifying and appending copy nothing.

**Tests.** `LargeBatches.…`, `LiningUp.…`, `RivalBlocks.…` and `SmallReassembler.KeepsTheTurnWithABlockThatComesAsFastAsANarrowLinkAllows`.

**Cost.** A heartbeat has a new flag, and five to nine more bytes while its author has a large block. A saved block may wait at its origin, on one disk, while others are sent; it would have been incomplete everywhere for as long.
Members that claim places falsely can make each large block wait for twice its time at its fair rate.

## Two ways for a liar to use the turns

**Found by** a second reader of the fix, on real nodes with the least memory limit. An origin offered 10 MB/s.

| what one member did | what the origin got | the cause | the fix | then |
| --- | --- | --- | --- | --- |
| It sent a largest block of its own at 100 or 200 kB/s. | Nothing, with batches of 16 MB. It gave receipts for 672 MB that no peer had. | With so little memory only the favoured block can end, and a 256th in each span of liveness kept that turn. | A turn that others wait for has a term, which doubles, and a rest follows (`assembly/turns.h`). | 7.7 and 6.4 MB/s |
| It claimed an intake just above the floor, and a place that it never used. | 0.4 MB/s, with batches of 4 MB, where a tenth is promised. | The floor left a tenth, and the wait a third of that. | An origin counts its large blocks' lead over its part of the floor, and waits no longer once that is gone. | 0.93 MB/s over two minutes |

The tests are `DrippedBlock.…` and `LiningUp.WaitsForLiarsOnlyWhileItsBlocksKeepTheirPartOfTheFloor`.

**Cost.** A receiver that is short of memory may fetch part of a slow honest block again. Near the floor, large blocks keep their order less strictly.

## What is left

Both bounds hold only on average. Receipts [now stop](bug-l4-receipts-without-replicas.md) while a block is held up. We tried to remove the waits themselves, and failed.

**The lineup.** An origin began with a lead of two blocks, so the first five batches of 16 MB came at 0.67 MB/s. It now begins with none, and liars can put it behind its tenth by one block, where it was three:
`LiningUp.BeginsWithNoLeadThatLiarsCouldUseUp`. For none at all, it may wait only while its block could still leave in time unaided, and at the floor that is not at all. We built that, and the test passed.
But an honest slow member then keeps the network far below the floor for good, since all send at once again:

| simulated, one run each, beside one downlink near the floor: share of the optimum | a lead of two blocks | of none, as now | no wait that could make it late |
| --- | --- | --- | --- |
| 7 origins, batches of 16 MB | 0.89 | 0.89 | 0.67 |
| 11 origins, 0.1 to 16 MB | 0.75 | 0.74 | 0.54 |

**The dripped block.** A liar that has sat out its rests earns longer terms, up to the minutes that it had before. We capped the terms. In the test, a cap of 1, 2, 4 or 8 first terms cut the others' longest wait from 52 spans to 3, 7, 13 or 24,
and the slow block never ended; at 16 it ended, and the wait was 52. An honest origin on a narrow uplink looks just the same, and its stream would stop for ever.
No order of turns can do better: where two blocks do not fit, none can end while the last part of the slow one comes. A fix needs partial blocks on the disk, or more memory for each member that may lie.

**A node's own block** takes the same allowance while it is being sent. Near the least memory, the node meanwhile asked for others' largest blocks, which could not end. [That is mended](bug-b116-narrow-origins.md#fetched-in-vain).

We did not measure a false demand on top of these lies.

## Honest relays were shunned

These changes made `Promises.HoldAsBeforeWhenUplinksThatFellFarAreBack` fail, which had passed by luck: with other seeds the old code stayed at 0.82 of the optimum too.
When a relay's queue leaps, receivers ask the origin for all that is in it before they hear why. Ten such chunks, a tenth of a second's worth, had the relay shunned as a withholder, for 9, 36 and then 144 seconds.
Complaints must now last for five round trips from the first such chunk. Three seeds of that network then carry 0.95 to 0.97, where they carried 0.83 to 0.96. A true withholder is found that much later.
The test is `Audit.HoldsNothingAgainstARelayWhoseChunksWereAllLateForAMoment`.
