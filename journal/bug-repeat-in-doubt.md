# The advice after an unknown outcome paid twice

**Found by** a tester of the clients.

**How it showed.** The node's disk stalled, and `submit` exited with 2. The stream lacked the batch, so it was submitted again as the guide said, and the ledger had it twice.
Besides, with empty lines in its input `submit --lines` named a line to go on from that was saved already, and `submit a -- --version` exited with 0 and saved nothing.

**Causes.** A batch in doubt can be saved at any later time. Only its number makes a repeat safe, and neither the command nor the C++ producer told that or took it.
The messages counted batches and not lines. After a text, the parser took `--` for the end of the command.

**Fix.** An unknown outcome names the number. `Producer::repeat` and `submit --repeat` take it, as the Python producer always did. Messages count lines, and the parser is not shown `--`.

**Tests.** In `submit_test.py`: `test_a_batch_in_doubt_is_saved_once…`, `test_a_repeated_batch_whose_number…`, `test_empty_lines_count…` and `test_the_end_of_the_options…`.

**Faults in the fix.** A second reader found that a repeat whose input could not be read exited with 1, "not saved", as did the one below.
`Producer::repeat` said the same of a payload above the limit (`Client.RepeatsAnUnknownBatchUnderItsNumberInDoubt`).
And the word that stands in for `--` became a consumer's name, was swallowed if it was given, and cut messages short (`test_what_stands_in_for_the_end…`).

**Cost.** One option and two functions more.

## A repeat that reached no node

**Found by** a second reader of other fixes, on real nodes.

While the node was down, starting or halted, `submit --repeat` of a saved batch exited with 1, "not saved, and will not be". Whoever then submitted it anew paid twice.
Every failure before the node's answer had that status, which is true only of a first attempt. A repeat now exits with 2: `test_a_repeat_that_reaches_no_node…`. That costs nothing.
