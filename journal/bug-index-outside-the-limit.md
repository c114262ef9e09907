# The store's index lies outside the memory limit

**Found by** a reviewer, by reading. It is open.

**How it shows.** The index keeps 104 bytes for each run of up to 128 blocks of one stream in one segment, in vectors that may be half empty. No share of `memory` is set aside for that (P50).
A billion retained blocks so take 0.8 GB or more, which with blocks of 200 bytes is a store of 200 GB. Among a thousand busy origins runs are shorter, and it takes four times as much.
A hostile origin can write such blocks (P46), as fast as they are checked. These figures are computed: no node was run that long. With blocks of 64 KiB, a terabyte takes 12 MB or more.

## What is left

No fix was built. Longer runs only lower the slope, and make every read load more of a table. Refusing blocks once a share is used would stop a network whose disks have room.
The mend is to keep the runs of old segments on the disk too, behind the cache. The test is `KnownIssueOfTheIndex.…`.
