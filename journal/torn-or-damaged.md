# A save takes two syncs

## The problem

After a power loss, a log's last record may fail its checksum. If it was being written, it was never acknowledged and must
be cut. If it was synced and then damaged, it was acknowledged, and cutting it loses a saved batch in silence. The bytes
look the same, and a missing last segment leaves no bytes at all. Something outside the segments must say how far they
were synced. That is the manifest; the question was whether to sync it before acknowledging.

## Options

1. **One sync.** Write the manifest after the segment's sync and leave it to the kernel (commit 77ec704).
2. **Two syncs.** Sync the manifest too. It is a small overwrite in place, with no change of size or name.

`tallyrun-store-bench`, the stores alone on ext4 on a virtual disk, with other work on the machine (load about 12 on 32
cores). Three runs of one or two seconds each, alternating. Times cover appending and syncing, not sealing.

| workload | one sync | two syncs |
| --- | --- | --- |
| 2 MiB blocks of 256 KiB batches, MB/s | 808, 844, 985 | 798, 803, 961 |
| blocks of 200 batches of 512 bytes, median ms | 0.32, 0.40, 0.30 | 0.67, 0.53, 0.45 |
| 60 logs on one disk, 15 saves of 16 kB a second each, median ms | 0.77, 0.56, 0.48 | 1.60, 1.07, 0.71 |
| the same, p99 ms | 3.2, 2.9, 2.8 | 5.7, 6.5, 5.1 |
| `TheLastSavedBlockIsNotTakenForATornTailAfterAPowerLoss` | fails | passes |

The options are the defaults; `--batch-bytes 512 --block-batches 200`; and `--nodes 60 --batch-bytes 16000 --block-batches 1
--syncs-per-second 15`.

## The choice

Two syncs. They cost under a millisecond at the median, against a promise of 600, and 1 to 5% of the rate with large blocks.
This disk syncs quickly; on a slow one a save takes nearly twice as long, and group commit makes the blocks larger.

[Slow disks now take one](one-sync.md).

## What the first sketch had wrong

- It had two alternating copies of the manifest. A power loss tears one as a matter of course, so one flipped bit in the
  other would have lost the store. There are three.
- Named records were to alternate likewise. But a damaged newest copy then brings back the older value unnoticed, which
  for a fence or a consumer's cursor is a wrong answer. They are written to both copies.
- Syncing what is found at a restart is not enough. After a failed sync Linux shows pages that it will never write, so the
  unsynced tail is written again first (`DoNotTrustWhatAFailedSyncLeftInMemory`).

## How we know

The tests flip a bit in every byte of every file of a small store, truncate each at every length, and remove each. A model
test draws calls, deaths in mid-call, power losses, full disks and damage; 20,000 seeds passed. Six safeguards were then
removed one at a time, and the tests noticed five. The sixth, voiding intact blocks behind a torn one, now has its own test.
