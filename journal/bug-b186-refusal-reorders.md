# B186: a refusal under overload reordered a producer's records

**Found by** an outside reading of [B73](bug-b73-slow-start-reorders.md), which had left it. It was then shown on real processes.

**How it showed.** A producer sent a thousand batches of 100 kB to a node with 256 MB of memory. All got receipts, and in 11 of 12 runs one to seven were out of order in the stream, from Python and from `submit --lines` alike.

**Cause.** The libraries send many batches without waiting. The node's queue was full for one, and had room again for the next.

| option | |
| --- | --- |
| Send one batch at a time. | A sync for each batch, with or without overload. |
| After a refusal, refuse the rest of that call. | A batch can be refused at its deadline, when later ones are already queued. And the documents promise that a refusal does not end the call. |
| **Each request names the batch that it follows.** | It costs one look-up, and changes nothing for other clients. |

**Fix.** A request's `follows` is the last batch that its client has sent and has no outcome for. If that number is still free when the batch's turn comes, the node refuses it too. The libraries wait until all that followed a refused batch are back, and send them again in order.

**Tests.** `Saving.ABatchDoesNotOvertakeARefusedOneThatItFollows`, `test_a_refused_batch_goes_again_before_those_that_have_followed_it`, and `test_refused_batches_are_offered_again_until_all_are_saved`, which now checks the order.

**Cost.** The node checks the signatures of batches that it then refuses, and they take room in its queue meanwhile. In the runs above, on a busy machine, the thousand batches took 0.8 to 1.9 s, against 0.6 to 1.4 s before. The first thousand, while the node measured its links, took 6.7 s twice, against 6.3 and 8.3.

## What is left

A node of 0.6.0 ignores the field. A batch still comes later if it needs another number, or loses its place with a disk. One that runs out of patience is answered as not saved, and later ones go on without it.
