# `verify` called a sound store with an omission damaged

**Found by** a tester of [omissions](bug-b107-short-copies.md). Every backup of a reinstated node failed its check. An operator who then moved the replicas aside lost the batches that were kept there.

**Cause.** Only a running node could tell an omission from damage, by a record on its other disk.

**Fix.** The replicas have a record `omissions`, with both ends of each. `verify` passes over exactly that stretch, and notes it. The node's own rule would have needed the origin log, and would have excused damage in the last block before the gap.

**Cost.** Two small writes for each omission. If a full disk refuses them, the node goes on, and `verify` reports damage as before.

**Test.** `test_a_gap_in_a_nodes_copy_is_no_damage_and_hides_none`.
