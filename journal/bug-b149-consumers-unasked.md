# Consumers appeared or widened unasked, and stopped all trimming

**Found by** outside tests of 0.6.0.

| how it showed | cause | fix |
| --- | --- | --- |
| A consumer that was removed at the second site was back after the failback. | A recovery added the attested consumers to those on the old disk. | The attestation says which consumers there are, and which streams they hold. |
| `consumer set --since` made a consumer of one stream hold all. | The command named every stream, and a consumer holds each that it is given. | It names only the consumer's own. |
| A `consumer set` with a mistyped number failed, and left a consumer behind. | A commit that is ahead of the node creates its consumer, so that such a ledger loses nothing. | For a new consumer the command first checks that the node has the position. |

**Rejected.** Removing the consumer after a failure could remove that of a ledger which has started meanwhile.

**Tests.** `ConsumerAtTwoSites.ThatWasRemovedAtTheSecondStaysAway`, `ConsumerAtTwoSites.ThatWasMadeAgainWithFewerStreamsHoldsOnlyThose`, `test_a_rewind_by_time_gives_a_consumer_no_more_streams` and `test_the_command_creates_no_consumer_at_a_position_that_is_refused`. The last replaces a test that expected the consumer, and a note about it.

**What is left.** A position that comes too late to hold its stream, or is not confirmed in time, is stored all the same. The command then says that the consumer exists.
