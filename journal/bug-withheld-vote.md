# A forking voter leaves ledgers at different places

**Open.** It breaks guarantee 1, that every member reads every committed batch. Nothing is taken back, and no two ledgers read different batches at one place.

## The problem

[The design of one order](one-order.md#a-commit-that-only-some-can-see) read it from the rules. `KnownIssueOfAWithheldVote` shows it among four members and among seven.

1. An origin that votes gives one block to q − 1 honest voters, and another history to the rest.
2. It sends its own vote to one node. That node counts a quorum, and its ledger reads the batch.
3. The others count q − 1 votes. Those with the other history cannot add theirs. A vote is a MAC, so nobody can prove the origin's, and one node's word is no weak quorum.

All report the fork. One ledger gets `FORKED` after the batch and the others before it, and a minute later that is still so.

We had expected it to last for good. **Removing the origin mends it:** the voters end the stream after that batch, and all read it, even where the other history is longer.

Among ten members the same script did not show it: five honest nodes committed at once, and the rest followed. Its origin is an honest engine behind a filter, so its vote was probably forwarded. A hostile one would not ask for that.

## How to mend it

None of these has been tried.

| | it mends | it costs |
| --- | --- | --- |
| A node that holds proof of a fork counts the origin as voting for every block of that stream. | One liar. That vote is what the liar could have sent anyway, so it is safe within the bound. | Nothing while no stream forks. It must be off where no voter may be faulty, or two of three would commit both histories. |
| A ledger reads only once a quorum has said that the block is committed. That is the second phase of Bracha's broadcast. | Any liars within the bound, since a weak quorum of honest voters then knows, and their word is enough anywhere. | Half a round trip for every batch, and more votes. |
| Voters sign their votes, so that a node can pass its quorum on. | The same. | A signature for each vote, and a new wire. |

Begin with the first, in `quorum::Tracker`. It does not help if a second liar withholds its vote too, or if a voter does so for an origin that is none. Those need one of the others.
