# A leaver's archive failed `verify`

**Found by** an outside test of sixty members. Five of six members that left under load had an archive whose end nothing proved, in up to 57 streams.

**Cause.** The node knew of commits after the archive's last cut, and the voters read no request of a former member but those for rosters.

**Fix.** They also sign its cuts, within the same ration as a member's. It must name the tips, so it learns of no batch. `archive` first keeps all that the node holds, and then asks for a last cut.

To end the archive at its last cut would have left out batches that the member's ledger had read. To let `verify` pass an unproven end would have let anybody append to an archive what was never committed.

**Cost.** A removed node that reaches no voters has `archive` wait ten seconds, and say so. The member must finish its archive within the retention.

**Tests.** `Removal.LeavesTheMemberACutOfAllThatItHasRead`, `test_the_voters_certify_the_end_of_a_removed_members_archive`. `test_a_removed_member_finishes_its_archive` demanded the unproven end, and now stops the voters to get one.
