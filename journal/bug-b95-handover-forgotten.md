# B95: after a change of voters, a restart stopped all commits

An outside test of commits found it. New voters that had not stored the handover's end asked the old voters again, who no longer answered.

The end was already stored within about a second, which made both scripts pass. A crash within that second still stopped commits.
Now a node stores the end before it tells a peer or logs it, and a former voter still answers. Among three voters with a quorum of two, one's word of the end is enough: a node may hear no second, and none may be faulty.

It costs one sync at a handover's end. Tests: `EightMembers.NeedNoOldVoterAfterACrashOnceTheyHaveLoggedTheEndOfTheHandover`,
`AnEndThatOnlyFormerVotersKnow.IsReachedAgainAfterTheNewVotersHaveCrashed` and `FourVoters.OneOfThreeNewVotersTellsAnotherOfTheEnd`.
