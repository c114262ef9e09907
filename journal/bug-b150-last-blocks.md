# B150: a passed member erased its last blocks unread

**Found by** outside tests of 0.6.0, in the fault simulator. [A first fix](bug-b191-longest-lag-and-consumers.md) left this part.

**How it showed.** A member went down with blocks that it had synced, but not yet seen commit. It was suspended, or passed by the longest lag. On its return it erased them, though its consumer had not read them, even an exempt one.
Under load that is the last round trip of every stream.

**Cause.** A node asks the voters about such blocks, and a voter answers from its memory or its copy. Both had forgotten them. A block that is not known to be committed can never be read, so it could not be kept for the consumer either.

| option | why not |
| --- | --- |
| Take them for committed if the floor is of the same epoch. | A hostile origin could give that member a branch of its own, and two ledgers would differ. |
| Keep them, unread. | No consumer can pass them, so they would stay for ever, and help nobody. |
| Voters keep the hashes of all that they trim. | Among sixty that is 2 GB for each day of the absence, and a watermark tells only to within a retention where a copy ends. |

**Fix.** A voter notes where the streams stood when a member fell silent: the last two leases, and eight blocks on either side. Before it trims those blocks it reads their hashes, and answers from them.
The question and the answer are the old ones, so a member that runs 0.6.0 gains too. All is forgotten once that member has been back for four leases.
A new or recovered node used to skip to the floor at once. If it may have been passed, and a consumer has not read all its copy, it now waits a lease for the answers as others do.

**Tests.** `APassedMember.…`; the two that read the last blocks fail without the fix. On four real nodes the reader got its last batch, and without the fix it did not.
`AShortCopy.…` and `AStrandedTail.…` restarted the voters, so that nobody remembered a tail. They now also take this record from them, and check the same.

**Cost.** A voter has one more record, `absences`, which 0.6.0 leaves alone. It is written when a member goes or returns, at most once a lease, and has up to 2 MB of hashes once a member is passed. That trim first reads up to 32,768 blocks.

## What is left

No weak quorum may remember those blocks: if the member was far behind when it went, if the voters have since lost their disks or ran 0.6.0, or if sixteen earlier absences last. It then erases them as before, and its reader is told: `KnownIssueOfAPassedMember.…`.

Where no weak quorum remembers, no fix is possible: the same bytes could be a branch that a hostile origin gave this member alone, and nobody is left who could tell.
For a member that was far behind, the voters could also note the heights that it last asked about. We did not build that. It would take a second span for each such member out of the same 2 MB, and gain only what the member fetched since its last question, just before a gap of which its reader is told in any case.
