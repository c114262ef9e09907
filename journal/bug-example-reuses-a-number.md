# The Node.js example gave an orphan's number to a second payment

An outside test of the clients found it. After a lost disk, two equal payments got receipts, and one was read.

**Cause.** It counted on from `producer_sequence_last`, and never sent a batch again.

**Fix.** It counts from `producer_sequence_fresh`, and keeps each batch until its commit. Clients of the last release still count from the old field. That field promises a number that is saved, and a program may resume its own outbox behind it, so it cannot leap: such a program would skip payments in silence after every reboot.
Nor can the node refuse the numbers that it has leapt over. Clients send their orphans again under those, and the old libraries answer `overtaken` by counting on by one. So for them the bug stays open.

**Cost.** None.

**Test.** `tests/shipping/node_example_test.py` runs the example.

## Why the node cannot protect the old libraries

We recorded two programs on the library of 0.2.0. One let it count. The other gave a number of its own, as a program does that sends an orphan again. Their calls and metadata were equal byte for byte, but for a timeout: three times `Describe`, and one batch under `producer_sequence_last + 1`.
While the orphan's holder is away, the node cannot tell whether that number is taken. It can give both programs only the same answer.

| answer | the first program | the second |
| --- | --- | --- |
| a receipt, as today | It may take an orphan's number. | Right. |
| a leap in `producer_sequence_last` | Right. | If it resumes behind that field, it skips payments in silence. |
| `conflict` or `overtaken` | It counts on by one, through a leap of at least 2^32. | It is told that its batch never will be saved, signs it anew, and is read twice. |
| wait until every member is heard | Right, as under 0.2.0. | After any reboot, one absent member stops every producer that keeps its own count. No single member may be needed. |

Today's answer is the only one that harms no program which follows the present documents. With different payloads it also loses nothing, since the orphan is set aside with an alarm.

## Why it is not refused either (B176)

Outside tests of 0.6.0 asked that the node refuse such a client, and say why. These were weighed, and not built.

| refuse | it also stops |
| --- | --- |
| `Describe` without `begins_turn`, after a lost disk | the Node.js example of 0.6.0, which counts from the right field |
| a number just above `producer_sequence_last`, after such a `Describe` | the second program above, written to the documents of 0.6.0, even when it sends an orphan again |

Nor does the node know when to stop refusing: no member says that it has no orphans. That would take a new message, and one absent member would still keep the second program waiting.
