# The governors' orders erased sound copies

**Found by** a review of the trimmer, and shown on real processes with default settings.

**How it showed.** There were three ways.

1. One node's copy of a dead member's stream was damaged, and one batch longer than the others'. Its log advised `roster floor`. The other nodes lacked that one batch, so they jumped,
   and dropped ten intact batches seconds into a retention of a day, nine of them ahead of a named consumer. A node with damage below a floor likewise dropped all that lay before the damage.
2. `roster close --trim` erased a stream at once. That was documented, and only named consumers were spared, so a ledger that keeps its own cursor lost batches.
3. A new or recovered node trimmed at any floor without waiting for the retention, and [kills kept it new](bug-lost-uptime.md).

**Cause.** The trimmer took every floor for proof that what lies below may go. The voters' floor is such a proof: every member has released it. The governors' floor proves only that something is missing.

**Fix.** One rule, `Trimmer::may_erase`, stands before every erasure: the node's consumers have passed the last intact block that would go, and it has held that block for the retention.
The exemptions for closed streams and for young nodes are deleted. Holes are given up one at a time, since a consumer reaches the blocks between two holes only once the first is gone. Two cases keep their jump:

- At the voters' floor, a node with an old disk jumps as before. It had released those blocks itself.
- A recovering origin cannot wait for consumers, which it learns only when the recovery ends. At the governors' floor it sets its old log aside.

**A wrong guess.** We took the trimmer to be the whole fix. But a commit below any floor was answered with `OUT_OF_RANGE`, so a consumer that read the spared copy failed at its first commit.
The governors' floor now counts against a hold only as far as the node has really erased.

**Options.**

| | why not |
| --- | --- |
| Let `roster floor` refuse while a member holds less | A silent member may hold less, and so may one that is restored later. Only the node knows its consumers. |
| Keep the old blocks, and go on behind a hole | No stall. But a copy would have two stretches that no hash connects, in the store, the feed and the repairs. That is a new mechanism for the rarest of disasters. |
| **Wait** | Chosen. |

**Tests.** `SoundCopy.…` (three orders, each under a retention and under a consumer), `OldLog.IsSetAsideAndNotErasedForTheGovernorsFloor` and `Retention.IsNotShortenedByKills`. Seven of these eight failed before the fix.
The fault simulator had excused all that the governors order. It now holds them to the rule "no early trim", and `order-within-retention` is a planted bug.

**Cost.** A node that joins or recovers keeps what it has fetched for a retention more, so it needs room for up to two retentions once. An expelled member's junk stays for the retention, unless the governors shorten that.

## What is left

A node whose copy ends below the governors' floor takes no more of that stream until its retention is over and its consumers have read what it holds. Its readers get `INCOMPLETE`, and its log says why.
Nothing is lost meanwhile. The second option was [tried](bug-b107-short-copies.md), and [taken back](bug-omitted-behind-a-black-hole.md). `KnownIssueOfAShortCopy.…` shows the wait.
