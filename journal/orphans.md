# Orphans

## The problem

A start used to hear every member, so no block that anybody held was ever left behind. In `ordinary-day` that kept six origins waiting for good.
A start that hears only a quorum leaves behind what only absent members hold. Those blocks are not committed, and no ledger has read them. But their batches have receipts,
and "never lose what was confirmed as saved" covers them for as long as any disk does.

## Options

| option | for | against |
| --- | --- | --- |
| Only clients resend | no protocol | a client that is gone loses a batch that a disk still holds; release 0.1 did not |
| An operator runs `resubmit` at the holder | exists | needs an operator, at another bank |
| The holder judges by its own copy, and submits like a client | needs no verdict | it must read the whole stream after the parting, again after each restart; and a producer's stolen key would then let any member write to the stream |
| **The origin judges whole blocks that it has signed** | reuses retries and their memory; stores nothing | fetches what clients have resent already |

| way of carrying them | a round trip moves | |
| --- | --- | --- |
| the multicast's repair | megabytes | it names bytes by their offset in a stream, which orphans have lost |
| `TailTransfer` | 30 kB | no defence against many senders |
| `Downloads`, as for rosters | 7.7 kB | has rations, a bound on memory, and draws another sender by lot |
| **`Downloads` with a window eight times as wide** | 61 kB | 200 kB/s across the world, by arithmetic |

The roofline is the origin's downlink, a thousand times that. A second of a 150 MB/s stream would take twelve minutes. We accepted it: a live client has resent its batches long before, and the path is taken once for each lost disk.
Offering the digests first, and fetching only what is missing, is the next step if that ever matters.

## What the model changed

[`model/orphans.pml`](../model/orphans.pml) was written before the code. Its four sound cases have 22,000 to 657,000 states, and ten broken variants are found.
Three things differ from the first design.

- **A conflict waits for a commit.** A is an orphan under number 7. Another client saves B as 7, and A's client is told `conflict`, so it signs its payment as 8. The disk is lost again, with B.
  A comes back, and the payment is read twice (`BUG_CONFLICT_BEFORE_COMMIT`). So `conflict`, `overtaken` and every verdict now rest on committed blocks. That holds [in a first epoch too](bug-b229-conflict-at-a-cut-off-node.md).
- **Fresh numbers depend on the epoch.** A fixed leap gives two starts in a row the same numbers (`BUG_FRESH_IGNORES_EPOCH`). The leap is 2³² times 1 to 1,021.
  The first version took the epoch modulo 1,024, but epochs jump by powers of two when a key is retired.
- **`Await` follows a batch only if asked to.** This one came from reading the old documents, not from the model. They say that a receipt vouches for the earlier ones of its incarnation, and clients await only the last.
  If that one has come back and the others have not, "OK" is false. "Not found" is false too, and makes a client sign again (`BUG_AWAIT_CALLS_IT_LOST`).
  So a request without a number gets `FAILED_PRECONDITION`, which already meant "another history may have it".

## Clients

A producer learns of commits by one `Await` at a time, for its last receipt. A commit point in `SubmitStream`'s responses would be cheaper, but needs responses without outcomes, which no old client expects.
Uncommitted batches have a bound of their own, 256 MiB. Counting them in the window of 32 MiB would have held a producer to 70 MB/s where a commit takes 450 ms.

## Checks

The fault simulator demands that each batch of a dropped orphan is in its stream again, or set aside for a cause. Its three planted bugs are each found by one of the seeds 1 to 80.
In the audit, an origin was wiped twice behind a paused holder. Two seconds after that woke, 201 batches were committed again, and one was set aside since 256 gaps lay above its number.

## Wrong guesses

- A wiped node said "not found" of a batch that it had delivered, while that batch's origin was away. "No commit point yet" and "no such stream" were both zero. No start had ever ended with a member absent, so only the ported audit saw it.
- A node that still held orphans called a true cut "another history", which a ledger takes as final. Now that is said only of a place that the node has committed.
- `Await` first returned the receipt in every response. A response that is not empty needs room in the outbox, so large proofs could fail a plain wait; `Cuts.ProofsThatFillTheOutboxCostNoOtherWaiterItsAnswer` caught it. Now only a batch that has moved has one.
- We expected most readers of blocks to break on blocks without batches. Most had been hardened against a hostile origin's. What was left was the archive's cursor, the check of a retired key's last block,
  the position before damage, and `FetchBlocks`, which went by sequences and so could serve an epoch block that was not committed.

## What is left

- If a number was used more than 256 MiB of the log after the parting, and its receipt is forgotten, the origin cannot compare the batches. It sets the orphan aside, perhaps needlessly.
