# Ten gigabits a node: not reached

## The problem

`full-rate` asks three nodes to send and take in 10 Gbit/s each, at 0.90 of the optimum. The parts can do it alone: sealing, sending and
opening take under two cores, and a store on memory takes 2 GB/s. Together they reach about a third, on four cores. So the limit is not the
amount of work. [The benchmarks](../docs/benchmarks.md) have the runs.

## What we found and fixed

| we saw | the cause | fixed in |
| --- | --- | --- |
| Each origin stuck at 52 MB/s. | With a lossy downlink no burst was allowed, and the daemon polls once a millisecond: one train a poll. | 17b4796 |
| In the simulator too, three nodes stayed at half their rate once one fell behind. | Live chunks overflowed memory, and holders were judged by the uplink that repairs had left them. | [catching up](catching-up.md) |
| Uplinks measured at a quarter, for many seconds. | A stall of the machine looks like a queue. One that vanishes at once no longer counts. | 5f14dd3 |

Much of the time went into runs on a machine that was busy with other work, which showed only that.

## What is left

From one traced run of 15 s on a nearly idle machine (e21e09c, share 0.36):

- For its first ten seconds the traced node saved about 370 MB/s, although it was allowed 500 to 800. So the first limit is before the
  multicast. Appends to memory-backed files have been seen to stall for 100 to 300 ms, probably on the first touch of fresh pages. Reusing
  trimmed segments would test that.
- Then one uplink's estimate fell from 1,182 to 187 MB/s at once, and stayed there. Heavy loss may cut an estimate to an eighth, and with witnesses
  300 ms away it climbs back slowly. With only two peers, a receiver's full socket is hard to tell from our own uplink.
