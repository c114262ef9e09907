# Parity across a block's relays

Unless marked, figures are simulated, with committed reading, on shortened scenarios, and from one run with seed 1.

## The problem

`bad-evening` leaves over half of every link idle, and had a p99 of 652 ms. A block is about 13 datagrams for each of 59 receivers, so at 1.2% loss it meets nine losses.
We logged the last chunk of each slow block, and found three causes.

- **A lost first hop was never sent again.** Two receipts named it, one run of losses took both, and the third passed it off as done. A relay also could not know that it had missed an origin's very first chunks.
- **A repair failed twice,** and the third request went to the origin, a continent away.
- **The hedge seldom fired.** It waited for a silent relay, and a relay that has missed a chunk is not silent.

**The roofline** is the same network without loss: about 376 ms.

## The rivals

Times in ms. *Wire* is `wire_expansion`.

| | p99 | worst window | worst origin | wire | requests |
| --- | --- | --- | --- | --- | --- |
| before | 652 | 803 | 911 | 1.14 | 53,638 |
| twelve receipts name a missing chunk | 666 | 849 | 921 | 1.14 | 52,126 |
| and a hedge for any chunk whose receipt is late | 582 | 639 | 1,071 | 1.14 | 50,806 |
| and every request goes to two holders | 538 | 583 | 1,098 | 1.16 | 93,409 |
| and a relay knows where the numbers begin | 532 | 638 | 809 | 1.15 | 94,053 |
| and four datagrams of parity | 407 | 435 | 538 | 1.56 | 34,785 |
| the same, with one holder | 439 | 478 | 543 | 1.55 | 17,452 |
| **parity and the better receipts, with no hedge** | **414** | **456** | **596** | 1.59 | 14,329 |
| the same, without announcements | 427 | 489 | 630 | 1.57 | 6,290 |

Parity wins, since it also covers the first hop, and takes no round trip. It costs 40% more bytes, and 14% more modelled CPU before decoding, which we did not time.
The losing rivals were switches of a few lines in a throwaway build. The hedge is in 141f985d. Without it, the bystanders of `stalled-relay` have a p99 of 487 ms.

Announcements, lazy push and respreading stay: a full network has no room for parity, and `rough-core` is too full.

## The design

Parity is chunks at offsets that no stream reaches, so relays and receipts needed no change. Relays cut datagrams anew, so a loss does not fall on a shard's bounds. Shards are therefore small: 243 bytes, and more for blocks over 46 kB.

Rebuilt bytes count as sent by the receiver itself. So the rules for false bytes apply as they are: the block fails its check, is fetched verified, and its "sender" is not heard on that stream for a term.
Nobody is blamed, not even the liar, who can thus switch parity off. Decoding is capped at 2.5 GB a second for each row, and the stored rows at a sixteenth of the memory.

## Wrong guesses

- **Parity would lose,** as [XOR on one path](loss-repair.md) had. Our first run agreed, with 640 ms. But a long loss before a parity chunk made the receiver believe in a gap of 2^59 bytes.
- **All blocks' parity can share one offset.** Chunks that continue each other are joined, so two blocks' records were spliced into false ones.
- **The hedge was what saved a large network after a shortage of CPU.** Letting the answer time fade changed nothing there, and broke two other tests. The cause was [a detour that ignored a relay's speed](long-blocks.md).

## Why it was taken back once

- **The fault simulator's oracle** took parity for bytes that were never synced, and 1,330 of 1,800 seeds stopped there. It now works out the parity of each synced block, and demands those very bytes, after the block's receipts.
- **One fault test crashed.** That was no fault of the product: a broken rule stops the simulated world, so a killed node never started again, and the test asked it for its status.
- **A block cost 4.04 wake-ups,** where 4 are allowed. In an idle network an origin's own queued bytes counted once, and no longer twice. With twice it is 3.90. We first blamed the receipts' timer; letting it wait for a turn gave 4.05.

In the lab, one run of `bad-evening` at `0b9f4e83` gave a p99 of 575 ms, a worst window of 703 and a worst origin of 831, at a `wire_expansion` of 1.57.

## What is left

At true rates the cap on decoding leaves little parity. [Asking two holders](time-to-commit.md) helps there. Lost votes are not covered.
