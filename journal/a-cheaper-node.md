# A cheaper node

## The problem

A node of `five-continents` took a third of a core for 13 MB/s, and `thousand` left 4 of 32 cores idle with a p99 of 1.3 s.
[An earlier attempt](one-host-controller.md#the-fixed-costs) had found no gain worth its delay. It compared whole runs, and this machine's speed wanders by a tenth between
runs, which hid gains of that size.

## How we measured

Variants ran side by side in one run, each on every third or fifth node, and their CPU time was read from `/proc`. Two groups with the same program agree within 1%.
Each block of the table is one run. The losing variants were switches in an uncommitted build.

| thousandths of a core for each node | all | engine | API | replica store |
| --- | --- | --- | --- | --- |
| `ac15232` | 318 | 226 | 52 | 30 |
| **[a table for each key](known-keys.md)** | 255, 257 | 167 | 50 | 30 |
| and `SCHED_BATCH` | 256 | 169 | 49 | 30 |
| | | | | |
| the tables, on a slower occasion | 273 | 176 | 55 | 32 |
| and link-time optimization | 272 | 175 | 55 | 32 |
| and huge pages for the whole heap (8 MB more) | 255 | 164 | 52 | 30 |
| and storing every 8 ms | 251 | 177 | 41 | 24 |
| and that with turns of 4 ms in place of 2 | 231 | 157 | 41 | 24 |
| | | | | |
| the tables | 264 | 172 | 53 | 31 |
| **turns of 3 ms, storing every third, the working memory in huge pages** | 215 | 149 | 37 | 21 |
| | | | | |
| that | 212, 211 | 147 | 37 | 18 |
| and larger caches in the allocator | 209 | 146 | 37 | 18 |

With `--scale 5` the links are 1 Gbit/s, from which a node had threads to open datagrams and verify blocks. Without them it took 278 in place of 331, and 100 MB in place of 249. So threads now begin at 1.25 Gbit/s.

The choice also removes two cases: a turn is now what a shallow buffer allows anyway, and a punctual host stores in groups as a late one does. It costs about 10 ms at the 99th percentile.

In turn with `c2b03ca` on another machine, the nodes took 0.78 of its CPU, so the aim of 0.6 is **missed**. What is left is flat: trains in the kernel and their sealing 19%, the API 17%, signatures 14%, reassembly 10%, the store 8%, the engine's poll 8%, hashing 4%.
We thought of serving a relay's near receivers only every second round, since nobody waits for them. That would save about 5%, for one more mechanism that every repair timer must know of, so we did not build it.

## Two stalls that were the lab's

**`true-rates` had a p99 of 550 to 810 ms with twelve cores idle,** and we had taken that for a regression. A log of every slow step showed the origin log and the replica store of three nodes
stopping together, for 100 ms in each second. Those were the nodes whose disks [the lab watches](power-loss.md). It copied all that they overwrote into its journal, also on the file system
that it did not watch, and they waited for the journal's lock while it freed that. Without those copies the p99 was 314 ms.

Our first cure freed the journal in parts, with pauses. That run reported 242 batches as seen before they were durable. The lab searches the synced bytes a little later, and had become so late that
the node had used the file again. A lab that is made 5 s late on purpose reports the same of an unchanged node. Such a lab can accuse wrongly, but never acquit.

**Fresh memory** came from this virtual machine's host at 1 GB/s on some days, against 47 GB/s for memory that had just been used. The lab's replica stores are in memory and grow by 0.8 GB/s,
so `five-continents` then stalled for seconds: 0.85 and 1,934 ms, and `c2b03ca` 0.82 and 1,090 ms. The lab now warms memory for such rates too.
That does not suffice for `--scale 5`, whose stores grow by 3.8 GB/s to more than the half of the machine's memory that the lab will warm. Handing the warm memory over in smaller steps changed nothing (0.745 and 0.743).

## What those stalls found

In one such run, five batches reached a peer up to 206 ms before their producer had its receipts, which breaks the first promise. The engine waited half a second for a receipt to be written, and then forwarded
the block, so that a client which does not read cannot stop the stream. But it cannot tell such a client from an API thread that stands still. Now the engine waits without limit, and the API's own thread counts the half second, in five steps (`306ef52`).
