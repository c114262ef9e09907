# B169: a confirmed block was taken for a torn one

**Found by** outside tests of 0.6.0, by reading [one-sync](one-sync.md). It was real, and is fixed.

**How it shows.** Power fails in the seconds after the last save, before the second copy of the manifest is synced. The first copy is damaged, and so is that block. The start then cuts the block off as torn, and warns only of the copy.

**Cause.** What is left on the disk is what a power loss alone can leave, in the middle of a save that was never confirmed. So no start can tell the two apart.

**What was lost.** The block's bytes are gone on that disk either way. A node that has lost power catches up before it votes or saves, so a block that a peer holds comes back. A batch that only its origin had is lost with that disk's damage, and the node does not say so.

| option | why not |
| --- | --- |
| Always sync the second copy before confirming. | Each save and each vote takes one more sync, or 20 ms of a commit on cloud volumes. |
| Sync both copies side by side. | A power loss could tear both, so one damage would lose the manifest. |
| Take every such start for damage. | An ordinary power loss would then leave a node waiting for its operator. |
| A fourth copy of the manifest, synced beside the first. | It needs room at the upgrade, and among a thousand members each round would write hundreds of kilobytes more. |
| One more file that holds only the carried blocks. | The next round overwrites it beside the second copy, so a power loss can tear both. |

**Fix.** No block is confirmed until two synced files besides its segment tell of it, as before the single sync. Usually the second copy of the manifest is synced at once.
Where the manifest carries the blocks, one of two files `carried.N` gets them too, side by side, so that such a round still takes one sync. Those files are optional: without room for one, the second copy is synced. Release 0.6.0 ignores them, and a generation and the salt keep a stale one from counting.

**Tests.** In `InHaste`:

- `TheLastBlockIsMissedThoughPowerFailsAnywhereAndAnyOtherFileIsLostToo` replaces the expected failure. It also cuts the power within later saves.
- `TheLastBlockIsMissedThoughTheNextSaveTearsAllThatItSyncsFirst` is there since the first passed with only one carried file: a simulated disk runs in turn what a real one runs side by side.
- `CarriedFilesBringBackNoBlockThatWasCutOffOrThatAnotherStoreHad`.

**Cost.** A round that is not carried takes three syncs in a row for two, and `SyncsInARow.…` now says so. That is a quick disk, where [we measured](one-sync.md#what-syncs-side-by-side-cost) 0.89 ms for 0.68, or a round of over 200 kB for each millisecond of a sync.
A round that is carried is written three times for two, with one more thread and descriptor. After a rollback the two files keep the last blocks until the next upgrade, or until they are deleted.

Three damaged files can still hide a block, as in every release.

## The tools did not read what was carried

**Found by** an outside test of that fix, on real nodes. After a power loss and one damage to the last block, `verify` called it never confirmed, and `resubmit` exited with 0 without it. The manual then lets the disk go.

**Cause.** Only a start took blocks from their carried copies, ever since the manifest has carried them.

**Fix.** A store that is only read finds the same blocks. `resubmit` offers them, and `verify` checks and names them. **Test.** `ASalvage.FindsABlockThatIsWholeOnlyWhereItWasCarried`.
