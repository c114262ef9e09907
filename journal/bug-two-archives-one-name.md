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

## Why an older backup is refused

Earlier releases stored nothing that tells two archives apart. Let one be finished at batch 5, and let its successor begin with the same blocks and reach batch 9. The successor's backup from batch 5 then has the same blocks as the finished archive, and can have the same path, as in two containers.
The node is in the same state, whichever of the two now runs. Only the operator knows whether the archive that reached 9 is lost, or lives on elsewhere.

| answer to both | the backup | the finished archive |
| --- | --- | --- |
| take the consumer | Right. | It lets the nodes trim what its living successor lacks. |
| go on under a new consumer, unasked | The old consumer holds back all trimming until somebody notices. | So does the new one, after a single run. |
| refuse, and say what to do | One more command. Nothing is lost, since the old consumer still holds what it held. | Right. |

So the refusal stays. `test_nor_if_both_are_of_an_earlier_release` shows it.
