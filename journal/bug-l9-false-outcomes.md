# L9: clients reported outcomes that were false

**Found by** the outside review of 88358b7.

Saved, refused and unknown are three answers. The clients had two, and guessed.

| how it showed | cause | fix |
| --- | --- | --- |
| `--wait all` succeeded with batches lost. | It awaited the highest receipt, which says nothing of an earlier incarnation's. | The last receipt of each incarnation is awaited: by `Producer::await`, by Python's `wait_for`, and in the example for Node.js. |
| Ten runs with one text said "saved", and left four batches. | They chose one number, and each took the first one's receipt. | An `Outcome` says when its receipt is a `repeat`. A producer with no attempt in doubt then takes another number. That cannot help two who are both in doubt, so the command also locks its key file. |
| Python said `AlreadySaved` of a batch in no stream. | The node does not compare the content of an old number, and a later producer had given it to another payload. | The producer looks the number up in the stream. If it cannot, the outcome is unknown. |
| A node's restart made `--wait` exit as if refused. | Await was tried once, and every failure was 1. | Await outlasts a restart. The exit status is 1 for not saved, 2 for unknown, and 3 for saved but not known to have spread. |
| The C++ producer called a batch in doubt failed. | It passed on the last refusal, such as `halted` or a revoked key. | Whatever ends a batch in doubt, the answer is `UNKNOWN`. |
| It sent its batches to whichever node had the address after a break. | Nothing checked. | It asks who answers first, as Python's did. |
| `submit --timeout 2` ran for as long as its node was silent (H18). | A batch in doubt was pursued for ever. | `patience_in_doubt`, which the command sets. |
| `submit >/dev/full` exited with 0 (H18). | Nobody looked. | Every command fails if its output does. |

A refusal answers only its own attempt, since a node cannot know of one that is still on its way. So Python does not call a batch refused
for want of room if the caller chose its number: an earlier process may have sent it.

**Found afterwards.** If one batch was refused and the others' receipts could not be printed, the exit status was 1, which called them unsaved; it is 2.
And the lock waited for ever on a key that came from a named pipe.

**Tests.** `Outcome` in `tests/shipping/submit_test.py`; `Client.DoesNotTakeAnothersReceiptForTheSamePayload`, `Client.CallsABatchInDoubtUnknownWhateverEndsIt`,
`Client.ShowsItsBatchesToNoOtherNodeAtTheAddress`; and in `python_client_test.py` those on the same payload, on "already saved", on waiting, and on what an earlier process may have sent.

**Cost.** One more field in the API, and one more round trip when a C++ producer connects. Its `ALREADY_EXISTS`, and its `CANCELLED` of a batch that was sent, are now `UNKNOWN`. Runs of `submit`
with one key file take turns. Python's look-up reads the member's own stream from its oldest batch, and needs the role of a reader.
