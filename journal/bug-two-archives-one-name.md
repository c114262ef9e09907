# After the upgrade or a lost disk, the wrong archive got a consumer

**Found by** a tester of [the marks](bug-archives-and-their-consumers.md), and an outside test of the operator's commands. Each time the live archive exited with "belongs to another reader".

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After the upgrade a finished archive ran first, and moved its successor's consumer past batches that the successor lacked. | A consumer without a mark went to the first that came. | It refuses a mark from a reader that is behind it. | `test_nor_if_both_are_of_an_earlier_release` |
| The same after a lost disk. An old disk, as at a first site, brought back a finished archive's mark. | Only the node's disk had the marks. | The voters keep them with the names and owners. A new mark waits until the node has heard from them. | `OwnedConsumer.KeepsItsMarkThroughAnOldDiskAndALostOne` |
| A backup from before the upgrade was refused. | It drew a second mark. | An earlier release's archive gets its mark from its folder's path and its streams' ends. | `test_a_backup_from_before_the_upgrade_goes_on` |

The first version took the path alone. A tester gave a finished archive and its successor the same one, and the successor lost a batch: `AnArchivesWriter.GivesTwoOfAnEarlierReleaseDifferentMarksThoughTheyHaveOnePath`. Their beginnings would not do either, since two that were begun within one retention begin with the same blocks.

**Cost.** A backup that ends before the archive did at its upgrade looks like a finished archive. It must go on under another name. A mark takes twelve of an attestation's 780 bytes, and is dropped if short names do not make room.

Two archives of 0.2.0 that end at the very same batches cannot be told apart. The first then gets the consumer, and has all that the other would have got.
