# Python's `with Producer` ended well though batches were refused

**How it showed.** A block that submitted an empty batch, or one under a number that was taken, ended without an error. Only the futures knew, and a sentence in the manual said to look at them.

| option | why not |
| --- | --- |
| raise whenever a batch has failed | breaks a program that has handled the refusal inside the block, and sent the batch again |
| raise from `flush()` too | it is how a program waits before it looks at its futures |
| **raise an error that nobody has looked at** | a program that looks only after the block must now catch it |

An `OutcomeUnknown` is raised before a `Refused`, since a caller may answer a refusal by sending the batches anew. `AlreadySaved` is no failure.

**The C++ library** does not have the fault. Its `submit` cannot be called without a callback, and the destructor answers every open batch through it, with `CANCELLED` or `UNKNOWN`.

**Test.** `test_leaving_the_block_raises_a_refusal_unless_it_was_looked_at` in `python_client_test.py`.
