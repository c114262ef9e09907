# Long blocks, and the last tenth of load

All figures are simulated, with committed reading, on shortened scenarios, and from one run with seed 1. In `big-batches`, settings that hardly differ gave p99s 30 ms apart, so smaller differences are noise.

## The problem

With committed reading, `big-batches` had a p99 of 708 ms, where 600 are promised. A log of each slow block's last chunk showed two causes.

- An origin with 20 Mbit/s needs up to 230 ms to send a block once. The last chunks went to the farthest relays, or to its own, and queued there as if they were new.
- All queues swung together between 20 and 190 ms. Sixty origins each send 12 ms of the whole network's work at a time of their own.

**The roofline.** A long block must use relays on all continents. Its way is then up to 280 ms, and the votes' 140. With a round, a sync and the votes' interval, that is about 480 ms without any queue.

## What each change gains

| change | network | p99 in ms |
| --- | --- | --- |
| together: a first hop tells its block's age; the farthest chunks go first; a slow origin avoids its own relay | `big-batches`; `eight` | 707 → 622; 503 → 449 |
| the farthest first, alone | `one-narrow-of-eight`; `eight` | 560 → 412; 433 → 415 |
| a block waits unsaved for once the near queues | a third of `five-continents` at 90% load; `eight` | 570 → 527; 449 → 413 |
| the same | `big-batches` | 634 → 609, and a share of 0.898 → 0.905 |
| a block is spread more evenly, small relays are spared, and the queues' target is lower | `big-batches` | 622 → 600 |

The wait before saving moves delay, and removes little: at 90% load, `submit_p99_ms` went from 1,917 to 1,961.

## What failed

- **A gain of six** for that wait rang: 646 ms.
- **Sparing small relays for every block** cost up to four points of share on sixteen random networks. It now applies only to long blocks. The final setting was not run on those networks again.
- **Even spreading in a network with room** added 45 ms to the median. It now grows with the load.
- **A cost that grows with the square of our own queue** broke three tests on small or slow networks.
- **A detour that counts only the longest distances** gave `big-batches` 596 ms at a share of 0.920. But it left out the relay's speed, so in a large network one block took 1.4 s.

## The result

The sparing of small relays was [later removed](time-to-commit.md#what-went).

| scenario | share | p99 in ms | tentative |
| --- | --- | --- | --- |
| `big-batches` | 0.913 → 0.911 | 708 → **606** | 593 → 463 |
| `five-continents` at 90% load | all | 549 → 538 | 422 → **385** |
| `narrow-downlink` | 0.914 | 404 | 248 |

**The 600 ms of `big-batches` are missed, and so are the tentative 330 at 90% load.** Both would need shorter queues: a quarter off the target gained 8 ms for a point of share.
The load of 90% is 98% of what the links carry, so random arrivals must wait somewhere. Saturation shows that the links allow about 320 ms, if all of that wait comes before saving.

These changes also exposed a flaw in catching up. A member that gained a tenth on its backlog slowed no origin, though it then needs nine times its absence. It must now gain three tenths.
