# After a kill, `tail` glued a batch to half a line

An outside test of the clients found it. SIGKILL in the midst of a write left part of a line in the file. The next `tail --consumer` appended the repeated batch to that, and committed past it. The batch was then in no line that could be parsed.

`tail` never looked at the end of its file. A consumer now ends such a line first, and says so. It does not erase the half, since it cannot know who wrote it. With `--raw` that half looks like a short payload; with `--json` it is no JSON.

Test: `test_no_batch_is_glued_to_the_half_line_that_a_kill_has_left`.
