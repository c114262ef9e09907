# B4: the C++ recipe for a crash paid twice

An outside test of the clients found it. A program stored each batch with its number, and gave both to `Producer::repeat`. An outage of 35 s and one kill doubled about 128 payments.

**Cause.** After `conflict`, `overtaken` or `Await`'s `ABORTED`, the library signed the payload under a number of its own. The caller knew only the first, and repeated that after its crash.

**Fix.** A batch that the caller has numbered keeps its number, as in Python. If that number is lost, the answer is that the batch is not saved.

**Cost.** Such a caller must now choose the next number itself.

**Test.** `Client.GivesNoOtherNumberToABatchThatTheCallerHasNumbered`.
