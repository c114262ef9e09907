# False confirmations

**Found by** outside tests of operating, of absences, and of the manual's admitted limits. The last three rows came from reading the code.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a key file was moved, the next rotation stopped the stream. | A reload ignored the new path. | It is followed. | `Moved` in `tests/shipping/keys_test.py` |
| That node gave a receipt under the retired key. | It saved without a listed key. | Gone already: a change of keys now needs a new start, which that key must sign. | `Confirmation.IsNotGivenWithoutAKeyOfTheRoster`, never seen to fail |
| Status called batches committed that no quorum had. | It took trimmed for committed. | Only a commit or the voters' floor counts. | `Confirmation.OfACommitDoesNotFollowFromATrim` |
| "Delivered to all" became `OUT_OF_RANGE` after a full disk and a restart. | The error of writing `given-up` was dropped. | It is written until that works. | `Confirmation.OutlastsARestartThoughTheDiskWasFullWhenAFloorCame` |
| On a full disk, new consumers made `custody` outgrow its room, and no commit was confirmed any more. | The failure to reserve more was ignored. | New consumers then get `UNAVAILABLE`. | `NewConsumers.…` |
| Among hundreds of members, the positions of the present consumers did the same. | The spare room was 8 kB. | It now has 56 bytes for each position that a consumer lacks, and for one more consumer. | `AConsumerAmongHundreds.…` |
| So did several consumers that began between two writes. All commits got `UNAVAILABLE`; none was falsely confirmed. | The spare room is for one, and its refusal showed only at the next write. | Any further one needs free room, or gets `UNAVAILABLE`. | `AConsumerAmongHundreds.…` |
| A loss of power could take `submit`'s certificate, or its file of unknown records. | Not all was synced. | It is. | none |

**Cost.** None that matters.

## What is left

A node that restarts while its disk is still full has no `given-up`. `Await` then says that it cannot tell.
