# B69: an archive's beginning could be taken out without a key

**Found by** an outside test of the admitted limits. It removed a stream's first blocks, and all of another stream. `verify` passed the rest.

**Cause.** An archive that was cut looked like one that was begun late.

**Fix.** A node that answers with a later block than was asked for signs a note of that, with the time. The archive keeps the note, and `verify` demands and prints it.

| option | why not |
| --- | --- |
| fail every archive that lacks batch 1 | one that is begun after the first retention could never pass |
| keep the voters' floor | a node that is no keeper begins above it |
| demand notes from a new format of the index on | whoever cuts it would write the old format |

So the roster says when notes are due: from feature level 2 on, which every new network has. Below that, `verify` only says that nothing shows why the beginning is missing. `archive` gets the notes for an older archive at its next run.

**What is left.** A member can sign any note, and a node's reader can get a new one for what has really been trimmed. The auditor sees its member and its time.

**Cost.** A feature level. Each `FetchBlocks` passes through the engine's thread.

**Tests.** `test_an_archive_that_is_cut_does_not_pass_for_one_that_began_late` and `test_an_earlier_releases_archive_gets_its_beginning_signed`.

## A fault in the fix

A tester of the fix deleted a stream's files, and set its end in the index to the empty tip. `verify` passed that, since an empty end needed no certificate.
Now only the empty part that marks a gap needs none. The test is `test_a_stream_that_is_emptied_does_not_pass`.
