# A node called itself healthy with nothing of a dead member's stream

The time-outs described here are gone, and with them the cases that it leaves open, except the endless origin: see [health without time-outs](health-without-time-outs.md).

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** While a node was stopped, another member saved 30 batches and was expelled. The node came back, `status --wait` succeeded, and `roster close --trim` there
ended the stream after batch 0. Once signed, that gave up batches which a majority held. It breaks P56.

**Cause.** The stream of an origin that is gone counted as behind only if it had grown lately, and before its first block it had not. The roster commands looked only at a flag for large backlogs.

**Fix.** Such a stream is also behind until a lease after the node first heard a majority, unless it has reached the roster's end. The commands refuse a stream with which the node is catching up.

**Test.** `OldDisk.IsNeverHealthyBeforeItHasADeadOriginsStream`.

**Cost.** Beside a dead member, or a removed one whose stream is not closed, `/readyz` turns 200 up to a lease later. Saving does not wait.

## A fault in the fix

**Found by** a second reader of the fixes, on real processes.

If the stream was partly trimmed and a member was away, a node with empty replicas was still healthy too soon, and `roster close` there still ended the stream after batch 0.
Its readers began at batch 1, and got `TRIMMED`. The lease ran out before the floor came, since floors are then fetched only after two. Now that lease begins anew for as long as the copy lies below
a floor, be it proven or named and not fetched yet. The tests are `BelowAFloor.…`. A member that names a false floor while another is away can put off `/readyz` by two leases.

## What only a minority holds

**Found by** a second reader of the fixes, and then by a tester of the operator's tools, with batches of 16 MB on 16 Mbit/s.

A dead origin's stream still counted as current after a lease without a new block, whoever held more: one large batch on a slow path was enough. And beside a live origin, a node went by the
majority, which a liar or a laggard could tip, and which an honest origin on a starved host had not reached: the check of the promises saw five nodes healthy for 20 s without its batch. All that breaks P56.
It also saw a node that held everything stay unready, since too few were there to make that majority.

Now the node asks every member what it holds (`src/engine/roll_call.h`). A weak quorum's word stands for good. That of fewer, or of the origin, stands while bytes of the stream arrive, and for two leases more.
The tests are `Readiness.…`.

The check of the promises found the same where a majority held the batches: an origin that died while starting had fenced them off for longer than the lease. And an origin that crashed every three seconds
kept them fenced off for good, since a start lets its stream spread only after a lease. One that follows a failed start now does so after an exchange, as far as a peer holds it. The tests are `BesideAFailedStart.…`.

**Cost.** Any member now gets an answer to a `HoldingsQuery`, and not only one that is leaving; no format changes. A member that does not answer, or names more than it supplies, puts off `/readyz`
by two leases. A hostile origin can put it off for as long as it sends, which before it could only [after lost disks](bug-h13-obstruction.md). So the operator can now waive such a stream: `EndlessOrigin.…`.

## Time that was the node's own

**Found by** a tester of the fixes, on real processes.

A node that was paused for 8 s while it caught up was healthy at once, with 19 of 200 batches. By the multicast's clock, which leaves pauses out, it heard a majority. By the fences' all were silent, so the roll call
closed with nobody asked. The end of a cut did the same to a holder that was heard last. And beside one live peer, a write or sync of 25 s counted as two leases in which nothing came.

Now one clock, `src/engine/vigil.h`, measures all that waiting. It stands still while the node is paused, hears no majority, or has writes of which none ends. A stream also counts as arriving while it waits for this node
to write, sync or judge it. And a holder that falls silent gets its two leases, where it had one. The tests are `Readiness.DoesNotComeWith…`, `Readiness.WaitsTwoLeasesForTheOnlyHolder` and `ReadinessOnAStalledDisk.…`.

The same tester kept a stream fenced off with starts of 0.4 s, too short to adopt anything. A peer whose fence holds a block back now lets such a start go unheard for two exchanges, which is as safe as losing its notes.
The fence then gives way as for a dead origin: ~~BesideAFailedStart.NorDoesOne…~~.

**Cost.** A node that cannot write or read back a stream of which others hold more stays unready. A start that follows a failed one may get such a peer's answer two exchanges later.

A second reader found that this kept nodes unready for good, on real processes. A block waited at the fence of a failed start, and its only holder died. The holder's word now outlived its silence, and the block still counted as arriving.
It does so only while its origin or a holder is heard: `Readiness.WaitsForAQuorumIfTheOnlyHolderDies…`.

A tester of the promises found a node unready for good beside a halted origin that had saved more. A forked stream takes no block, which looked like a wait for the node's own disk, so the roll call that would have given it up never began.
It now begins at once: ~~AMemberWithTheShorterSideOfAFork.GetsReady~~.
The cost, by the code: that roll call closes for good, so if the halt is lifted later, the node stays healthy while it catches up on that stream.

## A roll call during the start

**Found by** the last check of the promises, with seed 35006.

A wiped node waited for a dead voter, and so did a stream of its, at a revoked producer's block. The roll call took that stream's standstill for its end. When the voter came back,
the node was healthy at once, with none of 101 batches. Now no roll is called for a stream whose origin has given its word until the start has settled: `AWipedNode.IsNotReadyWithout…`.
**Cost.** After a long start, a stream that truly has stopped keeps the node unready for two or three leases more.

### After a waiver

**Found by** the same check, on real processes. It is open.

If the operator waives the dead voter, the start settles while the stream still stands at that block. The roll call then takes the standstill for the stream's end, as before, and closes for good.
The node was healthy with none of 101 batches, and stayed so while it caught up after the voter's return. That breaks P56 and P5b. No fix was tried.
The test is ~~AWipedNode.IsNotReadyWithoutThatStreamOnceTheDeadVoterIsWaived~~.

## What cannot be mended

An origin says that it has saved a million batches, of which no other member has any, and they come at one a second.

1. It is honest, and its link has collapsed or the other copies were lost. The node has not caught up until the last has come.
2. It is hostile, and makes each as it goes. The node has caught up all along.

The node sees the same in both. A seal on the last block does not help: a false one shows only when the stream gets there. So one of the two must go wrong. Going by the majority gave the first a wrong answer.
Waiting costs the second only time, until the operator waives the stream: `KnownIssueOfAnEndlessOrigin`. Likewise, a few honest holders from whom not a byte comes for two leases look like liars, and count as out of reach.
A proof that the blocks exist would not help, since a hostile origin can sign one and keep it. To wait for ever would let any one member keep every node that starts unready.
Either way the node never says that such a batch is missing.
An origin that keeps saving and never says how much it has saved holds a node up in the same way, though that node has all of its batches, and takes the same waiver: `KnownIssueOfAReticentOrigin`.
The two runs above do not show that this one cannot be mended. It came with [the search for damage elsewhere](bug-damaged-elsewhere.md), for which a stream that has just grown keeps the roll call open.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
