# B129: `OutcomeUnknown` could not be unpickled

An outside test of the clients found it. A pool hung, and the number was lost.

**Cause.** Unpickling calls the constructor with `args`, which lack the number. `RecordsUnknown` and `StreamFault` were alike.

**Fix.** `Error.__reduce__` restores any subclass from its attributes.

**Cost.** None.

**Test.** `test_they_reach_another_process_whole`.
