# B122: a member does not get batches that a distant one holds

**Found by** tests of the project's own, which 0.2.0 listed as known issues. **It is open.** The entries on [keepers](keepers.md#what-is-left) and [hubs](bug-h15-withholding-hub.md#what-is-left-of-that) have more.

| how it shows | cause | what was tried | test |
| --- | --- | --- | --- |
| Under lasting cuts, a member gets nothing from keepers that are three hops away. | Old batches cross at most one forwarder. | Nothing. | `Watermarks.KeepABacklogAtTheOnlyNeighbour…` |
| Above 96 members, a member lacks a dead origin's batches that none of its hubs has. | Holders that are no hubs are not asked. | Asking them in turn. The test still failed, so that was taken back. | `KnownIssueOfEmptyHubs.…` |
