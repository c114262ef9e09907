# A slow replica disk becomes backpressure

## The problem

A member's replicas lay on a disk that wrote 6 MB/s of the 9 that came in. Appends ended in the page cache, so [the host controller](one-host-controller.md) saw no lateness.
Delivery waits for the sync, and each sync had half as much again to write as the last. The ledger fell behind without bound, and nobody slowed down or called the member absent.

## Options

| option | verdict |
| --- | --- |
| Tell the multicast of a block only after its sync | Not built. Repairs would wait for the sync too, and a disk's plain latency would count as a backlog. |
| Hold appends back while too much is unsynced | Not built. The window needs the disk's rate anyway, and the backlog would move from the page cache into the node's own memory. |
| Give the syncs' length to the existing law, with its check of the guess | Built, and lost in a model: see below. |
| **Limit the intake to the rate that the syncs show** | Chosen (`a4f97293`, `measure/sync_times`). |

The model is `AHostBehindAPageCache`: 100 MB/s are offered, and the origins follow a heartbeat late. The roofline is the disk's rate, with a lag of two syncs. The losing variants were a few lines each, and are not committed.

| disk | the existing law, from syncs of 250 ms | chosen, from 500 ms |
| --- | --- | --- |
| 60 MB/s | lag 1.8 s at first, then 0.7; 58.6 MB/s | 2.1 s, then 1.3; 59.3 MB/s |
| 10 MB/s | 32 s, then 70. With a lower estimate of the rate, 26 and 10 | 16 s, then 1.3; 9.9 MB/s |
| fast, but 400 ms for any sync | throttled to a quarter before it gave up | not throttled |
| fast, and suddenly 1 s for any sync | not run | 83% at least, and all again within 30 s |

Two syncs count by the better of their rates, so one pause, or a sync that hangs, slows nobody. What a small sync takes is the disk's latency, and is allowed twice over.
At first only small syncs taught the latency, and the last row then sank to 0.5 MB/s over six minutes. Now twelve long syncs that are all alike teach it too.

## On real nodes

Four members, ext4 on a loop device of 6 MB/s, 40 s. Three runs each, in turn, on seven cores of a fresh 32-core machine.

| | the ledger's worst lag, s | the others saved, MB/s | refusals |
| --- | --- | --- | --- |
| `a2d779ac` | 25.2, 19.5, 21.0, and growing | 9.0 | 0 |
| `5ac5a3d1` | 9.8, 9.1, 5.6 | 6.0, 6.0, 6.5 | 114, 47, 0 |

That is far from the model's 1.3 s. These are runs of 60 s on a busy machine:

- The law alone had 8.5 s.
- We guessed that the upkeep's own syncs spoiled the measure, and made them give way. That had 11.2 s, and was dropped.
- A trace showed syncs that seemed to write up to 12 MB/s, after others that seemed slow. Probably ext4 writes some of the next sync's bytes with the manifest. Going by the mean of the long syncs (`5ac5a3d1`) had 5.1 and 5.8 s, and with the dropped change 7.2 and 8.0.
  The runs above do not confirm that gain.

## What is left

The lag is bounded, but it is a sawtooth. Once the backlog is gone the limit climbs tenfold in a second, and the origins' waiting batches come at once. Remembering the disk's rate, and probing above it gently, should come near the model.
