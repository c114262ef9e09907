# Why a late host left its uplink idle

## The problem

On a slower machine `lossy` fell to 0.77-0.86, with 8 to 18% of the uplinks idle. All runs below are single, shortened to 10 s of warm-up
and 10 s scored, on a machine with 32 cores and other work at idle priority. `taskset` made it smaller. Its speed wandered by a tenth.

The sixty nodes took 20.4 cores, and the lab 6.0. Signatures were 3.2 of them, the engine's own code 4.1, its socket 2.3, the API 3.1,
the replica store 1.9 and the emulator 4.4. Nothing else stood out: the threads were switched in 180,000 times a second, and found cold caches.

We then had the pacer count where its time went. On 26 cores it **had work but no credit for 5.3%** of the time: the thread had woken more than 4 ms late.
And the **estimate of the link was 3.7% low**. Stamps left after the turn's signatures were checked, and the delay passed for a queue. It never lacked work.

## What we tried

Variants ran side by side in one run, each on ten nodes. They were switches in an uncommitted build.

| on 26 cores | the uplink's use | lost by waking late | estimate of the link |
| --- | --- | --- | --- |
| as it was | 0.899 | 5.3% | 0.963 |
| a short scheduler slice for the engine | 0.902 | 5.0% | 0.968 |
| the other threads niced | 0.959 | 2.2% | 0.988 |
| 8 ms of credit | 0.948 | 1.6% | 0.972 |
| 16 ms of credit | 0.954 | 0.2% | 0.957 |

Time that a link has stood idle cannot be made up. Credit helps only because a burst then **waits in the link's buffer**, and covers the next delay.
But the node takes that queue for congestion, which is why [more credit alone had failed](short-of-cpu.md#what-failed).

## What we chose (77af12c)

- **Slack.** The credit grows by half the host's lateness, up to 12 ms, and as much is taken off the queue that the uplink's estimate sees.
- **Only into a buffer that has held it.** The first version ignored that, and with buffers of 10 ms had a p99 of 920 ms against 400. Now it is 387 to 448.
- **Longer turns when late**: a third of the lateness, up to 4 ms. Side by side, 2 ms saved 7% of a node's CPU, and 4 ms saved 12%.
- **Trains leave before signatures are checked**, and a block that is verified in a turn is stored in it.

The emulator now orders only the packets that are nearly due (284a1e2), which saved about 0.3 cores.

| in turn | before: share, p99 | after |
| --- | --- | --- |
| `lossy`, 26 cores (the first version, nothing else changed) | 0.882, 536 ms | 0.923, 428 ms |
| `lossy`, 22 cores | 0.900, 441 ms | 0.936, 398 ms |
| `five-continents --scale 2.5`, 26 cores, seeds 1 · 2 | 0.877 · 0.879, 507 · 567 ms | 0.922 · 0.933, **648 · 625 ms** |
| `busy-few`, `submit_p99_ms` (the first version) | 278 | 279 |
| `eight` (the first version) | 0.933, 341 ms | 0.938, 340 ms |

The second and third rows include other changes of that hour, among them one that stopped reordering from counting as loss.
The third row's tail was one second in which the lab's stores [grew into cold memory](full-rate.md#the-dip-and-the-labs-cores). With that mended,
seeds 1 to 3 gave 0.944 · 0.948 · 0.935, with a p99 of 454 · 382 · 450 ms.

## What failed

- **Niced helpers** win only at the cost of the nodes beside them. With all sixty niced, 0.909 against 0.923, and on 20 cores 0.845 against 0.917.
- **Keeping the first 32 MB of the heap on large pages** saved 4% of the CPU. It needed hooks in jemalloc, and with them the allocator
  **deadlocked** in the test with a crowd of the largest batches: once in the suite, and twice in about eighty runs more. Without them, not in a hundred.
- **Opening datagrams in place** saved nothing. **Waking a lingering subscriber by news instead of a timer** cost 4% more.
- **Larger blocks on a late host**, for fewer signatures, saved 2% with small batches, which is within the noise.
- **An emulator's beat of 0.5 ms**, or six cores of its own, showed no gain.

## What is left

The CPU fell by only about a tenth. On 20 cores `lossy` has a p99 of 570 to 1,000 ms: nothing slows the origins while every host is merely slow.
Signatures are the largest single cost. Tables for each origin's key should cut it, but libsodium has none, and we will not write our own curve.
