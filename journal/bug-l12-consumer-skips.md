# L12: a consumer skipped, repeated, or was trimmed past

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Resumed with `--from new`, it skipped a newcomer's batches. | `start` placed every stream without a position, each time. | It counts only at creation. | `Delivery.AConsumerSkipsNoStreamThatItHasNotCommittedYet` |
| A commit was confirmed, and what it held was trimmed. | The node had confirmed a floor before, and voters remember that. | The node stores what it releases before it says so, and a commit below that gets `OUT_OF_RANGE`. Voters ask again after a member's start, since a lost disk takes that record with it. | `Consumer.IsToldIfItsNodeHasAgreedToTrimWhatItWouldHold`, `Consumer.HoldsWhatItsNodeHadAgreedToTrimOnADiskThatIsLost` |
| Resuming gave a cursor that a kill took back. | It gave the latest in memory. So did `ListConsumers`. | It answers once that commit is confirmed. The list shows what is stored. | `Consumer.IsNotHandedACursorThatAKillTakesBack` |
| `tail --consumer`, piped to `head -1`, committed 112 batches. | A write to a pipe succeeds whether or not anybody reads it. | It writes one batch at a time, and counts it once the pipe is empty. | `Command.TailCommitsOnlyWhatItsPipeHasTaken` |
| A machine that was put back with its memory recovered, and then resumed a consumer at an old commit. | What was committed in the same run was never doubted, and a resume that waited kept its answer. | A node that starts again forgets what it knew of this run, and fails the calls that wait. | `Reverted.ResumesNoConsumerAtACommitThatItsRunWentPast` |

A late commit is stored although it gets an error. Refusing all of it would let one stream, even a hostile origin's early proposal, cost a
ledger its hold on all the others. Resuming waits for the last commit, instead of giving the one before: the node may release whatever a stored commit has passed.

Two items of H18 were mended with it. The client libraries took "at most 64 consumers" for a broken connection, and tried again for ever
(`Command.TailSaysThatItsConsumerIsOneTooMany`). And `tail --origin` took a number before a name (`Command.TailTakesAnOriginForANameBeforeANumber`).

**Cost.** A member confirms a floor up to one background sync later, which is a second among sixty. The `custody` record has a sequence for each
stream. Creating a consumer without a cursor, and resuming one after a restart or a fresh commit, need a majority. Into a pipe, `tail --consumer` waits for its reader after each batch.

**Still open.** A hostile origin can keep a signed floor back until a member has lost its disk, and with it what it had released (But 12):
`KnownIssueWithALiar.AFloorThatWasSignedBeforeAWipeAndShownAfterItPassesANewConsumer`.
