# B170 to B174: one member's fork harmed the others

**Found by** outside tests of 0.6.0, with one machine that was cloned with its memory. B172 was read from the code.

| | how it showed | cause |
| --- | --- | --- |
| B170 | After `close --trim`, three members erased a forked stream that the fourth's consumer held. | A forked copy had no watermark, so it could not wait for floors, and took the order at once. |
| B171 | Running ledgers stopped at different batches. | A reader was stopped for good at its node's commit point of that moment, while the others went on committing. |
| B174 | A wiped node never got the stream. After `close --shorten`, no reader reached its end. | Nobody made a checkpoint of a forked copy, an empty one did not go to its floor, and nobody fetched beyond the commits. |
| B172 | After a close at the wrong node, one liar could make ledgers read different batches at one place. | [One voter's word](bug-withheld-vote.md) committed a closed fork. |

**Fix.** A fork only ends what can still commit. The cases for forks are gone from checkpoints, trimming and erasing, but for the origin's own log, which is evidence. `ForkedStreams` asks the voters how far they have committed.

- A node fetches exactly so far, or to the governors' end. It used to overshoot, and those blocks drew further commits.
- Whoever learns of a fork tells every voter at once.
- A ledger gets `FORKED` only after its last batch, and once a quorum's answers, an exchange after the last change, show no more. It goes on if the governors close the stream further on.
- A copy that will never reach the end of an erased stream still waits until the floors have passed its committed part.

**B172.** One voter's word counts no more. The members fetch the closed history and commit it by ordinary votes, which also works if the one node that had committed does not vote.

That alone would have been worse than the bug. Those who held the other side dropped it on the governors' word, and would now have voted a second time, so a close at the wrong node would have needed no liar at all.
So a node changes sides only once every member that is not suspended says that it holds the closed history, or has committed no more than this node. Votes for anything but the end are forgotten at the close, lest a liar complete them later.

**What a tester of the fix found.** A ledger at a full disk got `FORKED` early, since a time-out gave up on commits that its node lacked. It now waits.
And a wiped voter that heard of the fork late fetched one holder's uncommitted blocks and voted for them, so more committed after all ledgers had stopped. A node now supplies no more than it would take.
Where only one voter had the last commits, two nodes that were behind vouched for each other, and said `serving`. One voter's word now keeps a node `stalled`, and its ledgers waiting, unless voters with intact disks refute it. Closing the stream at that voter ends the wait.
The origin's own node still supplies its whole log, so stop it.

**Tests.** `AForkedStream.…`, `AForkedStreamWithATail.…`, `WithheldVotesOfTwo.…`, `WithheldVotes.AndALiarsWordOfACommit…`. `ClosedJunk.IsErasedWhichever…` had asserted B170, that the others erase before one member's consumer has passed. It now asserts the opposite.

**Cost.** Ledgers hear of a fork a second or two later, and not while their node hears no quorum. Status and the log tell at once. Changing sides waits for a member that is away, until it is suspended.

**What is left.** Two liars can still leave ledgers at different places until the governors close the stream.
B173, an order that stands beside a fork, remains where only one node has seen blocks commit that carry a voter's word: `tallyrun-sim --ordered --seeds 8820655`, with a forking member and a lost disk among four. That is [beyond the fault bound](bug-b173-order-beside-a-fork.md).
