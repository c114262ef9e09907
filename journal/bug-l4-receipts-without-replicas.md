# L4: receipts went on while no peer could store the stream

**Found by** the outside review of 88358b7.

**How it showed.** With the peers' replica disks full, an origin gave 45 receipts in 45 seconds, its status said that all were current, and one lost disk took them all.

**Cause.** The lease asks that a majority stores a counter. That goes into a record whose room is set aside, on the other disk.

**Fix.** The origin also needs a majority that is *storing*, as of one lease ago. A peer is, when its note shows that it lacks nothing, or has synced more, or
that the next block is underway: it has gained bytes lately, it waits for its turn among large blocks, or it is being checked. Otherwise the node is
`not_replicated`, refuses, and names the members. It goes on by itself. A start has no grace, so a restart buys no more receipts.

Two simpler rules fail. *The peer says when its disk is full* misses a disk that hangs, and a path that carries only heartbeats. *The peer's synced end must move* refuses
whenever one block takes a lease to arrive.

**A deadlock that the fix brought.** If the block at which a key was retired is lost, peers take the earlier ones only once a block under the present key is built on them,
and the origin refused to save that block. While its log ends in such a block, its peers count as storing: ~~Receipts.DoNotWaitForPeersThatWaitForTheNextBlock~~.

**A false refusal that the fix showed.** On overloaded links that drop without queueing, origins were `not_replicated` for tens of seconds. A receiver forgot a block whose first gap had
stood for four seconds, although the rest kept coming, and so streams did stand still. It now forgets nothing that a live origin says it has sent, and any new byte of the block is
progress, unless it was dropped for memory before. Five blocks of 1 MB then cross links of 1 Mbit/s in 38 s; before, not in 60: `AnOrigin.GoesOnServingOnOverloadedLinksThatDropWithoutQueueing`.

**"Underway" still earned receipts.** The fault simulator's seed 29055101 gave one 54 s after a block that no honest peer had stored. Its peers were gaining a few kilobytes a second, losing them for want of memory,
or waiting for another stream's turn, and all of that was underway. So was a block that waited behind a liar's, for minutes. No list of such cases would be complete, so the word earns nothing any more. A receipt needs
a majority that, within a lease, has lacked nothing or has *synced* more. Underway only chooses the refusal: the node stays `serving`, batches wait, and at their deadline they are `network_busy`.
A peer also counted as lacking nothing while saved blocks were not yet handed to the multicast, for want of memory or behind a receipt that had not left. It is now compared with what is saved.
The tests are `AnOrigin.GivesNoReceiptsBehindABlockThatIsUnderwayForOverALease` and `Receipts.StopBehindABlockThatIsNotForwarded`.
The cost: after a block that takes over a lease, the next is admitted only once a majority has synced it and said so. Nothing behind it could have been delivered sooner.

**Old news earned receipts.** **Found by** the fault simulator, seed 30028050. A peer stored two blocks, was cut off for 22 s, and lacked the next. Its first note afterwards showed more than its last, and so bought a lease.
What a peer has stored between two notes is now dated no later than the second was due: `Receipts.DoNotBeginAgainWithLateNewsOfWhatAPeerStoredLongAgo`. After a cut, a peer that is behind thus counts from its next sync.

## A large backlog

**Found by** a tester of the fix, on real processes. It is open.

Of three members one is dead, and another catches up on batches of 16 MB over 16 Mbit/s. An idle origin then refused batches of one byte for about 12 s of every 18, since its only peer synced nothing of its stream
for that long. That breaks P18, and costs only time: `KnownIssueOfALargeBacklog`.

We tried counting an underway block as stored if another member had synced it before. That took all 130 batches of the tester's run. But with the block arriving at ten datagrams a second, the origin gave 179 receipts in
three minutes in which its only peer stored nothing, where it now stops after 5 s. That is this bug again, so we undid it. Counting syncs of other streams would not do either: each of these blocks takes over a lease, even alone.
A fix needs peers that sync parts of a block, which changes the disk format and the notes.

## The rest

**What is left.** Peers that get on, but more slowly than the origin saves, count as storing. [The receiver floor](the-receiver-floor.md) governs those.

**Tests.** `Receipts.StopWhenThePeersDisksAreFullAndGoOnWhenOneHasRoom` and those beside it, and `AnOrigin.IsOnlyBusyWhileOneBlockTakesSeveralLeasesToArrive`. The fault simulator fills most
replica disks at once, and has the rule "receipts need a majority that stores".

**Cost.** A stream that has stopped at a majority, for any cause, now stops saving too; so does one whose peers' syncs each take over a lease. A note has one more flag, which
costs a byte while it is set. The API has a new state and reason, `not_replicated`, and the field `not_storing`.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
