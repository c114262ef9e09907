# B26: `tail --records --json` left half a line in a full file, and committed past it

An outside test of the clients found it. The line was that of an unreadable batch.

**Cause.** It went through stdio, and not the way of the records.

**Fix.** `BatchFormat` hands every line to its caller. A fault's line and `cut read` are written whole too.

**Cost.** None.

**Test.** `test_nor_a_part_of_the_line_of_an_unreadable_batch`.
