# H12: a member occupied another's threads

**Found by** the outside review of 88358b7.

| how it showed | the cause | the fix | afterwards |
| --- | --- | --- | --- |
| 10 kB/s of questions about a large block kept repairs and fork checks waiting, for longer and longer. | The ration counted questions, not their cost, and all shared one queue. | `engine/peer_jobs` gives a member one question at a time with the workers, so members take turns. Beyond 16 waiting, its questions are dropped. | A missed batch comes within 1 s, and a fork is reported in 3 s. |
| Requests for single bytes of large blocks did the same. | Each reads and checks a whole block. | A member has eight such reads with the workers. Its others wait in its own queue. | 0.7 s |
| Millions of gaps, at two bytes each, took the protocol's thread. | Every gap was visited every 2 ms. | The streams share 32,768 visits a scan, each from its front, and the pause after a scan grows with them. | 0.21 cores |
| 60,000 chunks of one byte stopped that thread for seconds. | They were spliced into one, whose parts each of 30,000 gaps walked. | At most 128 are spliced. | 0.1 s for a batch |
| Notes that claimed an old incarnation cost that thread a signature check each. | Notes had no ration. | A member has about four times as many heard as one in a hurry sends. | |
| Crumbs that one member left at a holder made another, who asked for that range, seem to flood it. | Each hole was charged to the asker as a request. | Nothing is charged for holes. Beyond the first, each takes 320 bytes before it, or the answer ends there. | |

A job's cost is not known beforehand, so the rule is turns and not rates. A hostile member can still use a thread that would be idle. An honest
member's job waits for at most two of its questions and replies, and eight of its reads.

**The tests.** `GreedyMember.HasOnlySoManyOfItsNotesHeardInAHeartbeat`,
`GreedyMember.HasOneQuestionAtATimeWithTheWorkersAndOnlyAFewBehindIt`, `GreedyMember.HasOnlyAFewRepairsWithTheWorkersAndGetsAllInTheEnd`,
`Answers.OfAnothersCrumbsAreNotHeldAgainstWhoAsks` and `Requester.PausesLongerAfterItHasVisitedAMembersCrumbs`.

**The cost.** With over 2,000 gaps open, a node asks for repairs less often than every 2 ms: every 33 ms at the most gaps, which one member's
crumbs can bring about. No format changes.
