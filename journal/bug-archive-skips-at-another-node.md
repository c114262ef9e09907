# An archive skipped batches that its own node kept for it

**Found by** an outside test of [the fix that lets an archive pass a gap](bug-b17-archive-gaps.md). `archive` ran for a while at another member's node, which had trimmed. It recorded a gap, and back at its own node it committed past batches that were still there.

**Cause.** Any node's word that a block is trimmed made a gap, though only one node holds back trimming for the archive.

**Fix.** The index names that member as the archive's home, and only there is a gap passed. Elsewhere `archive` exits, if possible before it has made a consumer. Another node becomes the home once it has confirmed a commit with no stream behind its beginning. An index of an earlier release gets as its home the node that has its consumer, unless that is ahead of it.
To fill gaps later would need another layout of the files, and the first commit at home would still have to wait for it.

**Cost.** An archive whose home is gone for good, and whose next batches are trimmed everywhere else, ends there. A new one takes over. The same holds for an earlier release's archive that has lost its consumer.

**Test.** `test_another_members_node_makes_no_gap_of_what_the_archives_own_keeps`.
