# A tail waited for an epoch block that could not commit

**Found by** three outside tests of the core.

**How it showed.** An origin died while it was starting, and a voter that had been away never read batches that were committed. An origin restarted on a full disk, and a batch that all voters held stayed uncommitted.
An origin restarted beside two full replica disks, and its stream stood still for good.

**Cause.** After a promise, a voter cast no vote for an earlier epoch. So the tail committed only with the epoch block behind it. That takes a live origin, room for the block, and a quorum with room for the whole tail at once.

**Options.**

| option | why not |
| --- | --- |
| Repeat the votes that were cast before the promise. | It leaves out a tail that arrives later. |
| Vote up to what the last start keeps, with no state. | An earlier start on an empty disk may have had that tail orphaned. The model finds it: `BUG_LEEWAY_WIDENS`. |

**Fix.** A prepare names the end of the log that its origin keeps, and no promise names a lower tip. So no proof with that promise can orphan the tail, and the voter goes on voting for it. Each later prepare can only narrow that leeway.
An origin that cuts its log prepares again. Among three voters, of whom none may be faulty, a voter also takes one other's word that a block is committed.

**A wrong guess.** At first a voter used its leeway only while its own tip was in that epoch. The full disks still stood, since the others had the epoch block. They now answer for the tail too.

**Tests.** `AnOriginThatDiesWhileStarting.…`, `AnOriginThatRestarts.…`, `AnOriginAmongThree.…`, `Leeway.…`, and `LEEWAY` in `model/epochs.pml`.
`Removal.CommitsTheLastBatchOfAMemberThatWasExpelledInTheMiddleOfAStart` relied on the stall for its scene, so its origin now loses its disk.

**Cost.** A few bytes in each prepare, so a message carries eight and not ten, and a frame of votes six and not eight.

## What is left

A voter that learns of a prepare while it is not intact, as after a reboot, cannot know what else it has promised, and takes no leeway. Nor does an origin on an old disk name a tail.
If a quorum needs such a vote, and no weak quorum remembers the commit, the tail waits for the epoch block or the origin's removal: `KnownIssueOfAnUnfinishedStart.…`.
