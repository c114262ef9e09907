# `resubmit` exited with 0 without a saved batch

**Found by** outside tests of 0.6.0, and of the work for 0.7.0.

**How it showed.** The manual lets an old log go once `resubmit` has exited with 0, and lets a payload be signed again once it is called refused. Both words could be false:

| when | what it said | cause |
| --- | --- | --- |
| A failback was cut short by a crash. | 0, without the batch. The standby's status no longer named it. | A start moves its stranded tail to `orphans/` long before it saves that. The command and the status read only the log. |
| The origin was expelled, and the batch lay beyond the end. | 0, and "in the stream". | The node answers a retry with the old receipt, and any receipt was enough. |
| The caller lacked the submitter's role, and came before the node listened. | Every committed batch "is refused". | Any status that was not known to pass was taken for a verdict. |

**Fix.** Exit status 0 means that every intact batch of the directory, `orphans/` included, is committed. So the command also awaits the commit, since a receipt from a node that is cut off is no better than the copy that it replaces. A batch is refused only by the node's own `reason`, or by the stream's end. A leaver's `left` is no such reason, since a failback may still deliver the batch; a tester of the fix found that. `--extract` takes the same places, and fails if it could not read some bytes. A standby names its waiting files.

A tester of the fix found one more way: a directory that is in use and has `*.lost-*` files was left to its node, even if that stood by. The command cannot tell whose the directory is, so for a member with two addresses it now fails, and asks for a copy: `test_a_log_in_use_may_be_a_standbys`.

**Tests.** `test_resubmit_finds_those_that_a_start_has_moved_out_of_the_log`, `test_resubmit_lets_no_log_go_whose_last_batch_is_not_committed`, `test_a_failure_that_is_not_the_nodes_refusal_judges_no_batch` and `StrandedBatch.IsStillNamedAfterAFailbackThatWasCutShort`.

**Cost.** The command fails while nothing commits. A log whose `orphans/` has a refused batch fails until that file is dealt with.
