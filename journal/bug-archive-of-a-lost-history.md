# An archive that held a lost history passed `verify`, and stopped on all streams

**Found by** an outside test of the runbooks for forks and lost commits.

| how it showed | cause | test |
| --- | --- | --- |
| Once the forked member was removed, `verify` passed the losing history, and `archive --once` waited for good. | The archive forgot a halt when the stream was closed. Its old certificate was true, and its end could have lain on the closed stream. | `test_nor_once_that_streams_origin_is_removed` |
| Once the halted node had new replicas, every run exited at once, and `verify` passed. | The node refused one position, and `archive` took that for a refusal of all. Nothing recorded that the node had another history. | `test_an_archive_with_a_lost_history_fails_for_that_and_goes_on_with_the_rest` |

**Fix.** A stream is halted in the archive once its node halts it or shows another history. It stays so until the archive reaches a certified tip or the roster's end. The other streams are copied and committed without it.

A tester of that fix lost a history that was longer than the new one, so the node had no block to show. The archive now compares a certified tip with its own last file: `test_so_it_does_if_that_history_is_the_longer`.
That missed a tip in an earlier file of 256 MiB, and one before a gap or an uncertified end. The files' sizes say where any tip's next block lies, so it now compares in every part: `AnArchivesWriter.TellsThemApartInAnEarlierFileAndBeforeAGap`.

**Cost.** The consumer holds that stream until the operator begins a new archive.
