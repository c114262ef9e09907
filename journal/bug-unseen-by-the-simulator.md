# Five bugs that the fault simulator does not find

Outside tests found B83, B85, B88, B95 and B100. To see whether the simulator would, we took all five fixes out of one build of 2943e847, and ran the seeds 1 to 1,500. **It found none of them.**
One seed failed, 449, and only with B88 put back. That had merely changed the run's course, and the failure was [another bug](bug-alone-with-a-liar.md#a-second-way).

| | what was taken out | what the seeds lack, by reading |
| --- | --- | --- |
| [B83](bug-b83-backlog-never-committed.md) | Milestones stand in for trimmed blocks. | Thirteen voters, a backlog larger than a disk, and a named consumer that reads committed batches, all together. |
| [B85](bug-b85-reinstated-member-stays-out.md) | A node waits only for consumers to pass what is committed, and can omit a gap. | Such a consumer. The simulated ones read tentatively, so they pass the uncommitted end. |
| [B88](bug-b88-votes-need-room.md) | An intact voter votes before it has caught up. | A disk that stays full. Each gets its room back before progress is demanded. |
| [B95](bug-b95-handover-forgotten.md) | A handover's end is stored at once, and former voters answer. | Enough new voters that crash within a second of that end. A storm's changes of voters are also undone before it is over. |
| [B100](bug-b100-leave-never-ends.md) | A leaver waits only for copies that somebody needs. | A rule that a handover ends. After ten seconds the simulated governors let the member stay. |

So none of them is in `sim/planted/`, whose bugs must all be found. The tests that their own entries name guard them instead.
