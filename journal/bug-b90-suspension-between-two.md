# B90: between two members, a suspension freed nothing

**Found by** an outside test of absences and full disks.

**How it showed.** The member whose ledger had stopped was suspended, and the other still trimmed nothing.

**Cause.** A floor takes two voters' signatures, and a voter signed only what its own consumers had passed.

**Fix.** A suspended voter signs what is committed and past the retention. It still keeps its own copy for its consumers.

**Test.** `ASuspension.FreesRoomBetweenTwoMembersButErasesNothingUnread`.

## With over a third away

**Found by** porting that test's script, which no longer ran, since a suspension now takes a quorum.

**How it showed.** Two of five members were suspended and away. After five retentions, 50 of 71 committed batches were still kept, and status said that nothing was kept for those two.

**Cause.** The origin had saved on for a lease. It proposed a checkpoint among those batches, which no voter could sign, and it stepped back only for consumers.

**Fix.** It also steps back to its commit point. At a node that is not ready, status adds what trimming waits for.

**Test.** `SuspensionsWithoutAQuorum.FreeNothingThatIsUncommitted`.

## What is left

- What is not committed is never trimmed, whoever is suspended.
- A node that restarts while no quorum is up trims nothing, and releases nothing for the others. It has not yet learnt whether its disk or its roster is old, so its consumers' positions and its retention may be wrong. Nothing is saved meanwhile, so no disk grows. To trim by them could erase what a consumer has since rewound to, or what a longer retention holds. So the wait stays, and status names it. The test is `KnownIssueOfNoQuorum.…`.
- A last resort that only suspends the absent and lowers the quorum's share frees what is committed. Saving resumes too, but nothing commits, since the handover needs the old quorum. Status says `not_committing`.
