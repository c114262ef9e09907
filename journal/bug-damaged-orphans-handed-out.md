# `resubmit` handed out a damaged payload to be signed

**Found by** an outside test of the runbooks. One bit flipped in a file that was set aside. `resubmit` called the batch refused, `--extract` wrote its false payload, and the runbook had that signed. `verify` passed the file.

**Cause.** Those files were thought to need no checksum, since their blocks are signed. But the command checked no signature.

**Fix.** It compares the file with the hash in its name. If they differ, it takes only the blocks that their origin has signed, and exits with 1. `verify` compares them too.

**Cost.** To extract a file that was renamed needs a node, for its roster.

**Test.** `test_a_damaged_one_is_neither_called_refused_nor_handed_out`.
