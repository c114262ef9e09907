# L12: a consumer skipped, repeated, or was trimmed past

**Found by** the outside review of 88358b7.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Resumed with `--from new`, it skipped a newcomer's batches. | `start` placed every stream without a position, each time. | It counts only at creation. | `Delivery.AConsumerSkipsNoStreamThatItHasNotCommittedYet` |
| A commit was confirmed, and what it held was trimmed. | The node had confirmed a floor before, and voters remember that. | The node stores what it releases before it says so, and a commit below that gets `OUT_OF_RANGE`. Voters ask again after a member's start, since a lost disk takes that record with it. | `Consumer.IsToldIfItsNodeHasAgreedToTrimWhatItWouldHold`, `Consumer.IsRefusedWhatItsNodeHadAgreedToTrimOnADiskThatIsLost` |
| Resuming gave a cursor that a kill took back. | It gave the latest in memory. So did `ListConsumers`. | It answers once that commit is confirmed. The list shows what is stored. | `Consumer.IsNotHandedACursorThatAKillTakesBack` |
| `tail --consumer`, piped to `head -1`, committed 112 batches. | A write to a pipe succeeds whether or not anybody reads it. | It writes one batch at a time, and counts it once the pipe is empty. | `Command.TailCommitsOnlyWhatItsPipeHasTaken` |
| A machine that was put back with its memory recovered, and then resumed a consumer at an old commit. | What was committed in the same run was never doubted, and a resume that waited kept its answer. | A node that starts again forgets what it knew of this run, and fails the calls that wait. | `Reverted.ResumesNoConsumerAtACommitThatItsRunWentPast` |

A late commit is stored although it gets an error. Refusing all of it would let one stream, even a hostile origin's early proposal, cost a
ledger its hold on all the others. Resuming waits for the last commit, instead of giving the one before: the node may release whatever a stored commit has passed.

Two items of H18 were mended with it. The client libraries took "at most 64 consumers" for a broken connection, and tried again for ever
(`Command.TailSaysThatItsConsumerIsOneTooMany`). And `tail --origin` took a number before a name (`Command.TailTakesAnOriginForANameBeforeANumber`).

**Cost.** A member confirms a floor up to one background sync later, which is a second among sixty. The `custody` record has a sequence for each
stream. Creating a consumer without a cursor, and resuming one after a restart or a fresh commit, need a majority. Into a pipe, `tail --consumer` waits for its reader after each batch.

## A floor that is signed and not shown

A hostile origin kept a signed floor back until a member had lost its disk, and with it what it had released. A new consumer's commit succeeded there, and then the others trimmed.
A member that had just joined was open to the same.

**The fix.** A voter signs only what *every* member has released. So any honest voter's own record bounds every floor, shown or not. A node that is new or has recovered asks the voters,
and takes the highest of the f + 1 lowest answers: no liar can lower that, nor raise it while f + 1 honest voters answer. It passes that on when it is asked in turn, so disks may be lost one after
another. A commit waits for it. And a voter forgets the confirmation of a member that is out of its reach, which may have recovered without it.

Asking what the voters have *signed* would be more exact, but the only honest signer may be the lost disk. Taking all that exists for released would need no message, but no node knows how much a hostile origin has.

At first the others went on releasing while the node was away. It inherited all that, and told a ledger that had been current that it was late. Now nobody releases anything while a member is away or
starting, when no floor can be signed anyway, and status names that member: `Consumer.ThatWasCurrentIsNotLateBecauseItsNodeWasAwayForLong`.

**The tests.** The suite `ConsumerBesideALiar`, first `ConsumerBesideALiar.IsRefusedAHoldBelowAWatermarkThatWasSignedBeforeAWipe`.

**The cost.** Trimming pauses for half a lease after any start, and for as long as two members cannot hear each other, even through a third. Two messages, and a section of the `custody` record. After a recovery or a first start, commits wait for one exchange with the voters, and get `UNAVAILABLE` while fewer than f + 1 know and one is silent.
A consumer that is a whole retention behind when its disk is lost may get `OUT_OF_RANGE` although its hold was kept, until it has passed the proposal that the others had agreed to.
If no more than f honest voters know, a liar can cause that answer for every commit, until it is removed. The commits are stored all the same.

### What cannot be mended

Let every honest voter lose its disk at once, and a hostile origin then hand out its blocks again. In one run it had a floor signed before, and in another it had none. No honest disk differs
between the two, and the floor may lie at any height. So a node that refused the hold in the first run would have to refuse every hold for ever (But 12).
