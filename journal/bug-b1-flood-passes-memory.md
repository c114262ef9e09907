# B1: a client's flood took a node past 192 MB

**Found by** CI, where `Flood.ThatFillsEveryBoundAtOnceStaysWithinTheLeastLimit` peaked at 202 MB.

**Causes.** Each store's cache kept its newest block whatever its size, so two largest blocks lay outside the caches' 5 MB.
A node that had grown threads told the allocator to keep all that was freed, although its limit had not grown. And the purger began only at half the limit.

**Fix.** A cache keeps no block that is larger than itself. A node below 384 MB keeps no freed memory, and the purger keeps all 192 MB that are set aside free of it.

| on a busy machine | runs | peak, MB |
| --- | --- | --- |
| before | 9 | 164 to 185 |
| freed memory is not kept | 4 | 166 to 190 |
| the caches keep to their bounds | 4 | 140 to 175 |
| both | 4 | 146 to 154 |
| both, and no huge pages (not adopted) | 4 | 148 to 157 |
| both, and the earlier purge | 10 | 144 to 162 |
| the same, with all on one core | 3 | 149 to 165 |
| at f75f6daf, at a load of 50 to 100 | 12 | 130 to 162 |

`HostileFlood.OfTheLargestParcelsOfFalseOrphans` had failed twice in ten runs of the suite. It then passed 25 of 25 by itself.

**Cost.** At the default limit, each reader reads a block of over 7 MB from the page cache. That was not timed.

**Tests.** `Archives.KeepNoBlockInMemoryThatIsLargerThanTheirCache` and `Budget.LetsAFastNodeKeepFreedMemoryOnlyIfItsLimitHasRoomForThat`.

## Every method at once

An outside test then called all methods at once, each within its limits, while three peers saved batches of 16 MiB. A node of 256 MB reached 279.

| cause | fix |
| --- | --- |
| A request of empty or unknown entries took forty times its size: 100 MB for `ApplyRoster`, 45 for a cut. | Entries are counted before a request is unpacked. It may have 65,536. |
| Five rosters could wait for the engine, parsed or not. | A long one keeps the next from arriving until the engine has it. |
| A proof was held three times over. | Its response takes over the outlines. |
| A response from the engine was charged only once the API's thread got to it: up to 80 lists of consumers, of over a megabyte each among a thousand members. | It is charged where it is made. |

That test is easy on the fix, whose count refuses its requests. So a harder one keeps just within the count, asks for proofs over 150,000 batches, and holds 470 connections with 940 unfinished requests.
These are the peaks of consecutive rounds of 15 s, in MB, on a busy machine.

| | first test | harder test |
| --- | --- | --- |
| before | 233, 247, 279 | |
| all but the fix for proofs | 175, 149, 171 | 230, 213, 213 |
| all | | 207, 211, 219 |

**Tests.** `Entries.…`, `Flood.OfEmptyEntriesWithinTheLimitOfARequestIsNotUnpacked` and `EncodedProof.…`. The second and fourth fixes were read from the code, and have none.

## What bounds each method

Calls are those of one client; all together may have a quarter more. Sizes are for the least limit. A *largest* is 16 MiB, and each shared bound takes one more message of any size.

| method | calls | its request | while it waits | its response |
| --- | --- | --- | --- | --- |
| `Submit` | 1,024 | a window of 16 KiB each; larger ones share 7.7 MB | 3.8 MB on the way to the engine, and then the engine's queues | 4 MiB for the method |
| `SubmitStream` | 64 | windows of 64 KiB, and four wider; the same 7.7 MB | the same | 1,024 outcomes a call, and 4 MiB |
| `Await` | 1,024 | 4 KiB | a receipt | 4 MiB; a proof is up to a largest |
| `Describe`, `ListConsumers`, `GetStatus` | 64 each | 4 KiB | nothing | 4 MiB each |
| `Subscribe` | 256 | 256 KiB; large ones share 1 MiB | cursors over 4 KiB share 8 MiB, and tables 16 MiB | the readers' 7.7 MB |
| `Commit` | 64 | the same | the same 8 MiB; a node has 64 consumers | a number |
| `Fetch`; `FetchBlocks`, `Seek` | 64; 16 each | 4 KiB; 16 KiB | the request | the readers' 7.7 MB |
| `GetCut`, `HoldsCut`, `ReadCut`, `Prove` | 16 each | 1 MiB; large ones share 1 MiB | certificates share 8 MiB, and cursors the 8 MiB above | the readers' 7.7 MB |
| `ApplyRoster` | 4 | 4 MiB and 80,000 values, which took up to 35 MB to parse; large ones share 1 MiB | the same charge | a number |
| `GetRoster`, `GetCheckpoint`, `GetPosition`, `CompareCopies` | 4 each | 4 KiB | nothing | 4 MiB each; the roster's chain or one checkpoint may be larger |
| `DeclareCurrent`; `RemoveConsumer` | 4; 64 | 4 KiB | a name | empty |
| health's `Check` and `Watch`; reflection | 64 each; 8 | 4 KiB; 512 bytes | nothing | 4 MiB each |

Besides, each thread that reads may hold a largest block before that is charged, and each connection 64 KiB.

**What is left.** Each row is a bound, but their worst cases add up to more than 256 MB. So that the sum holds at the least limit is measured, and not proven.
To charge a read beforehand would take the readers' whole bound there, so that one slow replay held up every ledger.

## Why the sum is still not a bound

At the least limit, by the table and an estimate of the engine's copies, and not by a measurement:

| | MB |
| --- | --- |
| the program, and the engine's queues | 34 + 46 |
| largest batches: one that arrives, one that is sealed, one over the multicast's bound, two being checked, one being sent, and three being read | 9 × 17 |
| connections, and the windows of open calls | 33 + 26 |
| cursors, tables, certificates, proofs, and a roster that is parsed | 8 + 17 + 8 + 21 + 39 |

The first two rows take 233 MB before any client has misbehaved. So neither a common account for the other two, nor a refusal of new calls near the limit, would prove 256. We built neither.
A bound needs one account for the largest batches, from the socket to the disk and back, so that only three or four exist at a time. That is left to try.

We tried instead to break the limit, in the commit "Keep in the history a flood of every bound at once". It held 2,100 unfinished calls on 340 connections, 120 large cursors and stalled readers, and had rosters parsed, while four members saved batches of 16 MiB.
The node peaked at 178, 183 and 168 MB.
