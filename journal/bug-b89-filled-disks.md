# B89: two disks that another program has filled stop each other (open)

**Found by** an outside test of the admitted limits.

**How it shows.** Two members have no byte free. Each holds a stream past its retention that the other lacks, and neither erases it.

**Cause.** Each copy is one of the keepers' four, so it must stay until the other member has fetched it, which takes room. [The reserve](bug-two-full-members.md) breaks that circle, but here it is gone.

| way out, none of them built | why not |
| --- | --- |
| A full keeper erases a little, and leaves three copies. | It breaks the promise of four, to end a wait that loses nothing. |
| A full member releases what it has not stored. | Its readers would miss those batches. |
| Hold the reserve in a file, and delete that in need. | It takes a sixteenth of a shared disk from the first day, and whatever filled the disk can take that room too. |

With no room, any step erases a promised copy or skips a batch. Both nodes raise an alarm, and go on once they are given room.

**Test.** `KnownIssueOfFilledDisks.…`, which is expected to fail.
