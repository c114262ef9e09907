# After a lost disk, a new archive took another's consumer

**Found by** an outside test of the operator's commands. `archive` began in a folder whose volume was not mounted yet. All nodes then trimmed what the real archive lacked.

**Cause.** It took a namesake without positions for unused. A consumer has none after its node has lost its disk.

**Fix.** A new archive refuses every namesake. It knows its own consumer by [its home](bug-archive-skips-at-another-node.md), which it stores first.

**Cost.** Whoever deletes an empty archive must remove its consumer too.

**Tests.** `test_nor_does_it_take_that_consumer_after_the_node_has_lost_its_disk`.
