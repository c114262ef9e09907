# At a removed member, `Await` gave no answer

An outside test of the core found it. `Await` of a batch beyond the stream's end lasted until its deadline. After a restart, every `Await` said that the node was still starting.

The waiting calls knew of no end, and `Await` asked for a settled start, which a removed member never has.
Now a batch beyond the end gets `FAILED_PRECONDITION`. It is not `ABORTED`, since the governors can still move the end. A removed member answers as soon as it has read its log. If that may be old, it says `UNAVAILABLE` of a batch that it lacks.

Tests: `AwaitAtARemovedMember.EndsForABatchBeyondTheEnd` and `AwaitAtARemovedMember.IsAnsweredAfterARestart`.
