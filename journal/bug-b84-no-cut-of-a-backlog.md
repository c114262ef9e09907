# B84: a full member never caught up, if it ran an archive or read cuts

**Found by** an outside test of absences and full disks.

**How it showed.** `GetCut` timed out for good at a member that lacked more than its disk held, also if only its archive had been stopped.

**Cause.** Each signer of a cut must know all its tips, and every voter had trimmed some of them. Each voter's milestones lay wherever it had happened to trim, so no two had the same.

**Fix.** A milestone is the first tip at or after a multiple of a step in bytes, which is a power of two. A voter reads them before it trims. Asked for a tip that it has trimmed, it offers the milestone before.
A node whose disk is full shortens its cut by one voter's offers, drawn at random, and asks again.

| option | why not |
| --- | --- |
| voters keep every hash | it grows with the absence, and needs a store of its own |
| the lowest of all offers | one liar would empty every cut |
| never go below the last cut | a stream that has no room to reach its next milestone would hold up all the others |

**Cost.** While a node is full, its cut may lie behind one that it gave before, or leave a stream out. Readers already had to allow for that between nodes. While a member is away, a voter's trimming waits for those reads.

**Test.** `AMemberWithoutRoom.GivesCutsOfItsBacklog`.
