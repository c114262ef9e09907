# B217: `roster apply` refused every change among many producers

**Found by** outside tests of 0.6.0: from some 13,000 producers on, even a revocation had "too many parts".

**Cause.** The call allowed 80,000 values and tables, to bound the parser's memory, and a producer has six.

**Fix.** It allows so many more as the roster in force has. A node already sets memory aside for reading that roster again.

**Test.** `RosterSize.…`, and the outside script. A test on a real node was dropped: on a starved host, parsing such a roster kept the API's thread from answering the client's pings, and the call failed as `UNAVAILABLE`. The parsing is still on that thread.

## What is left

The file still may have 4 MiB. By arithmetic, a chain among sixty voters passes that after some 900 versions, and so does a fetch of the whole chain by a member. That was not tried.

## A second cause, found by starving the tests

Under starvation, a vote on 1,000 more producers beside 11,500 took 110 s, and two of five runs failed. Each poll of the ballot parsed and checked the motion's roster again, two or three times. It is now parsed once.
Unstarved, on a busy machine and in one run each, the two tests that vote took 2.4 and 5.6 s before, and 1.4 and 3.6 s after.
