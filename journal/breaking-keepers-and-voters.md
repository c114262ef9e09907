# Trying to break keepers, voters, direct writes and the archive

Somebody who wrote none of the code read each change since 58899ff9, guessed where it could lose data or answer wrongly, and tried that on 2 to 16 real nodes on loopback.
Each case ran once or twice, on a busy machine. A reboot was played by deleting the node's mark.

## What broke

| found at | what happened | cause | now |
| --- | --- | --- | --- |
| 3b8ed7e2 | While a member was away, a stream's four keepers left as planned, and no copy of a committed batch remained. Suspending three and wiping the fourth did the same. | A node said that it kept what it had trimmed, and no successor fetched it. | mended in fe367bd2 |
| d8a0a18d | The planned removals still lost it, if the stream had been trimmed once before. | The leaver went by its successors' old words. | mended in 6b410e9d |
| ec6600e4 | Two of four voters were put back from cold backups beside one that had slept. They committed a second batch in place of a committed one. | Witnesses of a clean stop were taken as proof of a disk. | mended in e257f206. The restored origin still saves under that sequence, but nothing commits |
| ec6600e4 | A node that had lost its replicas said `NOT_FOUND` of a batch that its default reader had got. At 58899ff9 it said "cannot say yet". | A quorum knows only what is committed. | mended: a node denies a batch only once its origin has answered too |
| 80b67136 | A snapshot, one holder's lost replicas and one waiver replaced a batch that a majority held. | A holder counts as wiped only if it has lost the origin log's disk too. | a known issue, until waivers go |
| fd02a790 | An archive passed over batches with exit status 0: the end of a stream closed with `--trim`, a stream's beginning after a suspension, and 42 of 61 at a node that was catching up. It wrote on behind a lost file, moved another archive's consumer, and could not go on from a backup. `--since` skipped in silence in three ways. | It took the node's cut for all that there is, and its index for its files. | mended in 7d24f881 |

## What held

- Nine runs of 40 to 45 s with four producers, a committed consumer at each of 4 to 8 nodes, and a retention of one second. Faults were drawn from kills, pauses, absences, wipes, old disks, reboots of all, stalled consumers, and changes of voters and keepers.
  Every reader got all 2,790 to 4,717 batches alike. One run ended with `(lost)`, as the guarantees allow after two wipes among seven.
- Removing the dead of two to five members, after a survivor had crashed, rebooted or lost its disk.
- Floors of a2d779ac and 58899ff9, with a wipe and a newcomer after the upgrade.
- Disks that filled during an absence, which a return or a suspension then ended. Each keeper's replicas wiped in turn.
- A retired key, a revoked producer and an expulsion among sixteen, when only the keepers held those blocks.
- Kills during direct writes, with segments then cut, zeroed or altered: all damage was found, and the stores passed `verify` at the end.
- 155,754 requests on three racing streams, of which 35,754 were forged in six ways. Each got one outcome, the right one.
- Founding with TLS, PEM files and a PKCS#11 token, with wrong keys, names and requests.

**Not tried:** a real loss of power or a full disk during direct writes, and a keeper that lies.

## What it teaches

The random faults found nothing. Each loss came from asking what one word in a message proves, and then making it false.
The simulator missed the lost copies because its oracle asked whether four members had *ever* held a block.
The first test of that fix passed because its stream had never been trimmed, so begin such tests with some history.

Two alarms were false. A returning member seemed to have missed a batch, but had fetched and trimmed it between two looks.
A wiped node waits twelve seconds for a floor while a member is away, but it did so at 58899ff9 too.

## The changed tests

`OldDisk.CannotSayItOfADeadOriginsStreamButBecomesHealthy` had been changed to demand the very denial that it forbade. It is restored.
Several tests of health now wait for a quorum where a majority did, and two no longer wait for what only an origin holds. Those of trimming ask only the keepers to keep. Both follow from the design, and the changelog lists them.
The simulator still counts the copy of a member that has left, so only `tests/shipping/keepers_test.py` and an engine test guard the planned removals.
The others that were read ask as much as before, or more.
