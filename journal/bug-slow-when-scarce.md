# On a narrow link or with little memory, a member fetched far more slowly than it could

**Found by** the fault simulator: seeds 29505094 and 29509806 with `--profile disasters`, and 29055101.

**How it showed.** Nothing was stuck, but the 120 s for progress ran out.

**Causes.**

1. On a link of 1 Mbit/s a datagram takes 12 ms, and a queue of 5 ms counted as standing. So each probe behind an answer showed a full link, and whatever had just been asked for was read off as its capacity.
   The estimate fell to its least, a fifth of the link, and stayed there. Loss made it worse, but was not the cause.
2. A member with a wide link asked for hundreds of datagrams at once. A holder with 86 kB of memory had room for two answers and refused the rest, so two came in each round trip.

**Fix.** A downlink's queue must outlast two datagrams, much as in CoDel; that changes nothing above about 5 Mbit/s. And a member asks for no more in RTT/15 than its own memory for answers would hold.
With the least memory that a real node may have, that is 84 MB/s at a round trip of 300 ms.

| simulated: fetching 1 MB again | before | after |
| --- | --- | --- |
| on 1 Mbit/s that loses 7.5% | 28 s | 14 s |
| with 86 kB of memory | 80 s | 4 s |

**Tests.** `ANarrowDownlink.…` and `AHolderWithLittleMemory.…`.

**Cost.** No format changes. A full narrow downlink may hold a queue of two datagrams. In the flow simulator, `five-continents` and `true-rates` keep their figures.

## What is left

29055101 still runs out of time, now beside a liar. Its links of half a megabit lose 19%, and carry about 10 kB/s of the streams. That is more than the tenth that is promised, but too little for that seed's load in 120 s.
Part of the rest goes to [blocks that are fetched in vain](bug-h5-large-batches.md#what-is-left).

A seed replays only with the build that ran it, so `NarrowLossyLinks.…` plays such links without the liar. Four members carry 29% of what gets through, for a burst of 200 kB each.
Without any loss they carry 35% of the link, so most of this is [what H17 left](bug-h17-idle-cores.md#what-is-left) on narrow links. It costs only time, and no fix was built.

Since riders and bundled votes, they carry 0.37 to 0.70, in seventy runs with links up to 6% apart. The test now asserts a third.
