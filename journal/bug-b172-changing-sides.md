# B172, the rest: a node that was late to learn of a close

**Found by** reading [the fix of B172](bug-b170-a-fork-ends-only-commits.md), which outside tests of 0.6.0 had asked for. Simulated engines then showed both cases.

A voter leaves its side of a fork for the one that the governors have closed only once every member has said that it committed nothing against that. The rule took for granted that all have the closing roster.

| the node that lacked it | what happened |
| --- | --- |
| would change sides | Those who hold the closed history call it final. The node took that for a commit, asked nobody, and dropped its side. |
| was asked | It said that it had committed nothing, but still kept the votes that the close makes a node forget. The others changed sides and committed. One withheld vote then committed the other side there: **two ledgers read different batches at one place.** |

Both take a liar besides the origin, governors who close the stream against what most voters hold, and a node that answers questions while it lacks a roster.

**Fix.** `BranchReply` says under which roster it was given. On a forked stream no refutation counts that was given under a later one, and no consent that was given under an earlier one.

**Tests.** `WithheldVotesOfTwo.LetNoVoterChangeSidesThatIsLateToLearnOfTheClose`, `AWithheldVote.…`.

**Cost.** Two bytes a reply. Changing sides waits until every member that is not suspended has the roster.

## B228: `close --trim` of a fork beside a member that lags

That was true of 0.6.0, where a forked copy took the order to erase at once. It went with B170. `AForkedStream.IsErasedOnlyOnceAMemberThatLagsHasHadIt` now shows it.

## What is left

A member that runs 0.6.0 names no roster, and is believed as before. So is one that has the close but has not heard of the fork, although every member that knows of it keeps passing it on.
