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

## Honest relays were shunned

These changes made `Promises.HoldAsBeforeWhenUplinksThatFellFarAreBack` fail, which had passed by luck: with other seeds the old code stayed at 0.82 of the optimum too.
When a relay's queue leaps, receivers ask the origin for all that is in it before they hear why. Ten such chunks, a tenth of a second's worth, had the relay shunned as a withholder, for 9, 36 and then 144 seconds.
Complaints must now last for five round trips from the first such chunk. Three seeds of that network then carry 0.95 to 0.97, where they carried 0.83 to 0.96. A true withholder is found that much later.
The test is `Audit.HoldsNothingAgainstARelayWhoseChunksWereAllLateForAMoment`.
