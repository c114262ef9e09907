# B3: a test sent SIGSTOP, and did not wait for the stop

CI found it. On a busy machine, 60 of 977 of its programs ended in silence, each with a receipt.

**Cause.** The program under test signalled the node itself and sent at once. The node could still save the record.

**Fix.** The test, which is the node's parent, stops it, waits with `waitid`, and only then lets the program send. It asserts what it did before. The other tests in `tests/shipping` stop nodes through `Process.send`, which waits. The audit waits where it copies a disk, and assumes nothing of its other pauses.

**Cost.** None.

**Test.** `test_no_ending_of_a_program_loses_a_record_in_silence`.
