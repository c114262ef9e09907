# Committed reading by default

**The problem.** A subscriber got a batch once two disks held it. If both were lost, the origin used that sequence again, and two ledgers differed. Votes and an optional
committed mode existed, but the safe choice was the one that nobody got without asking.

**Decided.** `Subscribe` and `Fetch` give only committed batches. `MODE_TENTATIVE` stays.

| question | options | chosen, and why |
| --- | --- | --- |
| How does a waiting reader learn why? | a new kind of fault; the status alone; a field | A field, `waiting`. Released clients must treat an unknown fault as one, and ours fail on it, so a passing lack of quorum would have stopped ledgers. |
| Does the cursor need a new format? | add the epoch; keep format 2 | Keep it. It names the block's hash already. An epoch would tell a tentative reader sooner that a position *ahead* of the node is an orphan's, but every ledger would need a new column. Without it the reader is told when the stream is that long again. |
| Where does `START_NEW` begin? | the end of the copy; the commit point | The commit point. The position has no hash, so batches that replaced a tail below it would be skipped in silence. A node that is still starting does not know that point, and after an upgrade it would give the whole history as new. So it names the end of its copy with the hash, and the reader gets `OTHER_HISTORY` if that is replaced. |
| `Fetch` right after `Await` for all | `UNAVAILABLE`; wait | It waits up to 2 s for the votes on a batch that is here, so such programs go on working. |
| A consumer's commit beyond the commit point | refuse; wait | It waits up to a lease if the batches are here, and is refused otherwise. A position that an earlier release stored there is left alone. |

**What went wrong.** The test of a hung disk failed in five of six runs. After a restart, a subscription found nothing committed yet, and so passed for up to date. When the votes
came it read old blocks on the thread that serves the live readers. A reader now counts as behind until what its node had at first has committed.

We also found by reading that a stream which was cut twice between two reads could tell a tentative reader that an orphan was committed. A reader now checks its position after every cut.

**Left open.** A named consumer's position is checked against the commit point by its sequence, and not by its hash, which would cost a read of a block for each stream. A tentative reader that commits
an orphan's position gets `OTHER_HISTORY` when it resumes, but holds nothing before that position meanwhile.

## In the lab

One run each of `0b9f4e83`, on a fresh 32-core machine, with no violation. That commit also had [parity](parity.md) and [ages at the relays](long-blocks.md), which were taken back afterwards.

| `--warmup`, `--measure` | share; worst origin | p99, ms |
| --- | --- | --- |
| `five-continents`, 10, 12 | 0.920; 0.913 | 512 |
| the same with `--load-factor 0.144`, 10, 15 | none refused | 566; tentative, 416 |
| `true-rates`, 8, 12 | 0.875; 0.851 | 504 |
| `region-lost`, whole | bystanders: 0.942 | bystanders: 602 |
