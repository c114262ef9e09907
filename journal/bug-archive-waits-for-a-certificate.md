# An archive waited for a certificate that nobody could give

**Found by** an outside test of the operator's commands. After a suspension, or before a block that was damaged everywhere, `archive` waited for good, and its node took no more of that stream. A removed member could not finish its archive either. These are the rests of B17 and B85.

**Cause.** The archive kept blocks only up to a certified tip. The node gives up the batches before a break only once its consumers have passed them. But the voters had trimmed that tip, or it lay beyond the damage, or they no longer heard the node.

**Fix.** If a stream is stalled or damaged at its node, or the member is removed, the archive keeps what the node knows to be committed, and commits that position. Such an end is a part of its own, so that the blocks before it keep their certificate. It joins them once a later certificate covers it.
`FetchBlocks` now tells the network's id, so that a start needs no cut. To leave such a stream out of the node's cuts would have made cuts go back, and would not have helped with damage.

**Cost.** While such an end lasts, `verify` exits with 1, and says that nothing proves its commit. `archive` needs a node of this release.

**Tests.** `test_an_archive_takes_what_no_voter_can_certify_and_so_lets_its_node_go_on`, `test_an_archive_takes_what_lies_before_damage_and_certifies_it_once_that_is_mended` and `test_a_removed_member_finishes_its_archive`.
