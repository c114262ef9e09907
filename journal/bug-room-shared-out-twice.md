# Under overload, voters shared out the same room twice

**Found by** `OrderUnderOverload.GoesBeforeNewBatches`, when [marked cuts](bug-b160-equal-counts.md) changed its run by a few bytes. At level 4 it failed too, with batches of 8,008 bytes in place of 8,000.

**How it showed.** Origins saved more than the voters had room for. The order's entries lay behind those batches, so it waited for the next trim: up to 7.7 s, with a retention of 5.

**Cause.** At each tick a voter [shared out](bug-b187-order-without-room.md) all its spare room. That includes what origins have been allowed and have yet to use.
One origin could thus use its old allowance, and the others their new shares of the same room. The margin did not hold that.

**Fix.** It shares out half at each tick, so two allowances in a row fit together.

| of sixteen batch sizes on two layouts | runs behind by over 3 s | the worst |
| --- | --- | --- |
| before | 9 | 7.7 s |
| a segment more of margin | 0 | 1.4 s |
| **half of the spare room** | 0 | 0.5 s |
| both | 0 | 0.5 s |

**Test.** The same, with two more sizes.

**Cost.** As much fits as before. In one tick, a stream can take half as much of a disk's free room.
