# Trying to break epochs and committed reading

[One kind of start](one-kind-of-start.md) and [committed reading](committed-reading.md) were checked on real processes, on loopback, by somebody who wrote neither.
The aim was a loss or a wrong answer that an operator could cause by accident. All settings were defaults, except that a retention of seconds often stood for a day.

## What was found

Three faults are mended. Two have one cause: rules about trimming assumed that a consumer can read whatever its node holds. Now a block must also commit *there*, which takes voters that still know it.

| | what happened | the fix | test |
| --- | --- | --- | --- |
| a kept backlog | Among 14 members, one returned to a backlog of 20 MB with a disk of 16 MB. Its ledger read none of the 40 batches, so it could trim nothing, for good. Among four it read them all. From 13 voters on, four keepers are no weak quorum | voters keep milestones; it now reads all 40 | `AKeptBacklog.IsReadThoughItIsLargerThanTheDisk` |
| a stranded tail | A suspended member returned with a tail that it did not know to be committed, and that all others had trimmed. It waited for its consumer to pass that tail, for good. With no consumer it skipped to the floor, and erased its orphans in silence | it waits only for what can be read, and hands the rest back if an epoch has begun since | `AStrandedTail.…` |
| orphans of a closed stream | Their holder told its readers `INCOMPLETE`, and advised `roster close --shorten`, just before it dropped them by itself. Both libraries fail at the first fault | it waits two leases, as for its other complaints | `AStrandedTail.OfOrphansInAClosedStreamIsNoFault` |

A short run hides both stalls, since a voter has its last 8,192 blocks in mind, trimmed or not. My first script for a committed tail passed for that reason. Restarting the voters showed the stall. Under a real load they forget within minutes.

### The options for the backlog

Only the last was built.

| option | why not |
| --- | --- |
| Commit on the word of three keepers | Three liars, well within the bound, could fork a returning ledger |
| Trace the stream back from a certified tip | It fetches the whole backlog twice |
| The origin hands out its certified checkpoints | It needs a new message, and fails while the origin is away or after it has lost its disk |
| Each voter stores some of the tips at which it trimmed | Chosen. It needs no new message, and voters need not choose the same tips, since their words count by height. The record is written only when a stream is trimmed above its floor |

The tail's fix has a price too. If the origin has merely restarted, the tail that is handed back was committed all along. The origin has trimmed it and cannot compare, so it may set it aside with a needless alarm.

### Two later fixes

**The tail's fix could itself erase unread batches.** It took any consumer whose last commit was refused as too far ahead to be beyond the whole copy, though the copy might have grown since.
The node now keeps the position that was named, and compares it (`AStrandedTail.IsKeptForAConsumerThatWasOnceAheadOfItsNode`).

**A disk lost during the upgrade from 0.1** took its named consumers with it, since no voter had a new attestation yet. `tail --consumer` then printed everything again, in silence.
We could have answered "unknown" at every node that began under 0.1 and has an empty disk. That needs an operator even where there was no consumer, and misses an old disk.
So the migration keeps the peers' old attestations, and a voter hands one back until it has a new one. The node believes a weak quorum, so that no code checks the old signatures (`upgrade.ADiskLostInTheUpgrade`).

## What is left

- An orphan of 1, 4 and 16 MiB came back in 5, 18 and 71 s: about 230 kB/s, though the round trip was under a millisecond.
- After all nine members had restarted on undeclared links, one fetched a backlog of 100 MB at a steady 4 MB/s in an idle network. It took under 3 s with declared links, or without the restart. 141f985d is as slow, so epochs are not the cause.
- After the roster has moved a member to another host, the old node gives receipts for another lease. Those batches stay on its disk, and their clients are told that they have not committed.

## What held

- **Random faults.** 32 runs of 30 to 50 s, twelve of them after the fixes, with 3 to 13 members, under load: kills, pauses, boots of one or all, kills during a start, changes of voters, and either or both stores wiped or put back to any earlier copy, also to a branch that had been left.
  Orphans were made on purpose, with their holders away. No two readers differed, no payload came twice or after a refusal, and a lasting producer lost none.
  Every success of `Await`, every certified receipt and every tentative reader's `committed` agreed with the final stream. No consumer resumed outside its commits.
- **Epoch blocks at the end** of a stream that was then trimmed, closed, archived or fetched by a wiped node. I expected a false `OTHER_HISTORY` at a floor, but no floor stands after an epoch block.
- **A holder's return** after a revocation, a removal, a planned leave, a second lost disk, or trimming down to the keepers.
- **Upgrades of a2d779ac** with a tail on two or three disks, a consumer that had read it, `(lost)`, a recovery, floors, and an expelled or closed member.
- **Full disks** of six kinds, each with a restart while full. All went on once the retention was shortened.
- **19 kills of keepers** that had a draft of a segment open, while a member was away. Every store verified. The absent member read 731 of 4,675 batches before the run ended, at the slow rate above.
- **A second copy of a node,** on the same ports, on others, and after a change of address. Readers agreed.
- **A retired key** followed by a lost or old disk, and `member format` after a lost disk.
- **Stalls that need people:** each of six ended when the operator did what `status` advised.

Not tried: a true loss of power, networks with delay or loss, hostile members, and rates at which the threads for datagrams multiply.
