# B88: all voters held a batch, and nobody committed it

**Found by** an outside test of absences and full disks.

**How it showed.** Two of five returned with less room than they had missed. Nothing committed, so nothing was trimmed.

**Cause.** After a start, a voter voted only once it held all that the others had named.

**Fix.** An intact voter has forgotten no vote and no promise. It votes for what it holds once the voters have answered its start, just as one that lags without a restart.
That is not so during a handover, or for a member with several addresses.

**A second fix.** A voter that has rebooted is not known to be intact, and still waited. It may have voted for another branch, so it must compare hashes, and it cannot hold the tips that the answers name.
But the others vote for its own tip when it asks, and that shows that their copies have it. For the blocks up to there, such a voter's answer counts as if it had named no more. So the node is current on that part by the usual rule, and votes for it.
It stays unproven in its own answers. Each step can take a lease. The model has only one place, so it cannot tell this from an ordinary start.

**The model.** `catch_up.pml` has the rule, and finds it safe. The wait for answers is needed: without it, a new voter adds its vote to one that another has forgotten, since it has not heard of that one's start.

**Test.** `TwoVotersWithoutRoom.VoteForWhatTheyHoldOfTheirBacklog`.

## What the model found besides

One new case failed with and without this rule: [a forgotten vote counted across a handover](bug-votes-across-a-handover.md). The case that needed the wait for answers turned out to be that same bug.
