# The fault simulator excused too much

**Found by** reading its history: several allowances had been added after a seed failed. Someone who wrote none of them took them back together, and ran 6,000 seeds.

| excuse | verdict |
| --- | --- |
| `is_beyond_bound`: one flipped bit made a voter a liar for good. | **Taken back.** A damaged disk counts as lost, until all have caught up. The voters of a roster that all have left behind count no more, and a suspended voter is no lost one. |
| `on_other_history`: a node whose disk was ever harmed could take commits back. | **Taken back.** It takes a network beyond the bound, or the governors' end before that very block. |
| Such a node's cuts could go back, or be stale. | **Narrowed** to a network beyond the bound, a fork, failing replicas, or a run older than two leases: no cut waits for a stream that stands still. It may also lack mere epoch blocks. This found [a bug](bug-small-flaws-of-starts.md). |
| `is_excused`, `check_handover`: any issued roster counted as having closed a stream. | **Narrowed** to those that a node has put in force. The rest is limit 32. A handover leaves forked streams out by design. |
| `can_voters_catch_up`: a voter that never became current excused itself. | **Taken back.** A voter that was seen current since its last boot or loss is intact, whatever it says. Where enough are, every node must become current. |
| Forced waivers. | **Gone** with the waivers. The operator makes only calls that a real one can. |
| `INCOMPLETE` below any floor. | **Narrowed** to a node that was suspended or removed, and a stream with a floor of the governors. |
| "Cannot tell" after a replaced roster. | **Gone** with replaced rosters. Its heir, `too_old` in any stream that might have forked, now takes a halted origin whose log was harmed. |
| `check_left_to_keepers` counted wiped and departed members. | **Taken back.** Neither counts once the eraser has had three undisturbed leases to hear of it. |
| `first_hole_in_spared`. | **Right.** It applies only if no running node has a sure copy of the block, which is limit 5. All before it must still be delivered. |

One more was found on the way: nothing was demanded of the committed readers of a stream whose origin had lied or not started. They must now get all that any node has committed.

Two changes had had no second reader.

- **The oracle reads the node's log whenever it looks** (0b9ac532). **Right.** These are the lines that the next poll would give, and a drop must still be one that the chronicle allows. It is lenient by half a millisecond: a node that is killed in that time gets credit for a line that it never wrote.
- **The operator declares a sole member current** (3e18336b). **Right.** It does so only if status asks for it, the disk did come to harm, and nobody else is a member. That network is beyond the bound already.

**The feature level.** The simulator ran level 1, since level 2 changed every seed. It now runs the level that a new network gets. Seed 379 then [failed](bug-feigned-starts.md).

## What it showed

We expected many lost commits behind the first two rows. There were none: only the rule for cuts broke, in eight seeds.

The share of the seeds 1 to 2000 that meet a stated limit went from 64.5% to 65.0%, so it says little about excuses. It is now 54.5%, since a tail counts as waiting only if there is one.
A limit covers only the blocks concerned, and most demand another outcome.

| limit | seeds | what is demanded instead |
| --- | --- | --- |
| saved batches lost with a disk | 24% | None was committed, and any copy is handed back. |
| a hold came too late | 14% | The consumer is told. |
| a fork | 13% | Every honest node reports it. |
| too few voters were left | 8% | All goes on after the documented remedy. |
| a named cursor lost | 6% | The consumer is told. |
| commits forgotten or differing, beyond the bound | 5% each | Nothing, for those commits. |

## False charges

Fresh seeds also showed four cases in which the nodes were right. These corrections have had no second reader.

| charge | why it was false | now |
| --- | --- | --- |
| An origin went on without a committed block. | It was recovering, and had only fetched an orphan, which it then dropped. | It is judged where it settles or seals. |
| A node lacks blocks of a liar that others have. | The others had left them to keepers that had all lost their disks. | That is limit 34, if no running node retains the next block or has a floor beyond it. |
| A cut went back. | The node had halted that stream, beyond the bound. | As documented, it is left out. |
| A cut went back. | The governors had closed that stream before a commit. | It must name exactly their end. |

## A review of the new allowances

An outside reading found three of them wider than their reasons. Doubted cursors passed at any removed member; now that member must have lost its mark.
`is_next_block_gone` went by the nodes' own status. Now at least four members must have kept that block, and each must lie, be away, or have come to harm since. `halted_at_commits` took any lower tip; now the cut must leave that stream out.
