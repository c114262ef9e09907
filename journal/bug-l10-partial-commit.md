# L10: a commit of one stream hid the loss of the others

**Found by** the outside review of 88358b7.

**How it showed.** A ledger had committed two streams, and its node lost its disk. The ledger then committed the one stream that had moved,
as the API advises. Resumed by name, it was given the other stream again, with no error.

**Cause.** "Lost or rewound" was one mark for the whole consumer, and any commit cleared it. So did a subscription with any cursor at all.

**Fix.** The mark is kept for each stream (`NamedCursor::in_doubt`). Such a stream is held from its beginning, and is not resumed until it is
committed, or named in the request's cursor. A consumer of some streams may have had more, so `(lost)` holds the others until an operator
removes it. At first they were released as soon as it was back for one, and trimmed before its reader of another came:
`Consumer.ThatIsBackForOneStreamStillHoldsTheOthersUntilAnOperatorSaysSo`.
`tallyrun tail` commits every stream each time. After a break, the client libraries go on from their own cursor, without the name.

**Tests.** `Consumer.ACommitOfOneStreamDoesNotHideTheLossOfTheOthers`, and the three that follow it. The fault simulator now commits only what
has moved, most of the time, and does not always ask where it is after a restart.

**Cost.** The `custody` record has a set of members for each consumer, empty in good times. After a lost disk, whoever resumes by name must
name even the streams of which it has read nothing. A subscription by name waits for its node's start, unless it names its origins and brings
a position for each.
After a lost disk, a consumer of some streams needs an operator before anybody trims the others.
