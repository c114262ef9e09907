# Many payments in one batch

## The problem

A first user's trial sent each 300-byte payment as a batch. That gave 16,000 a second from C++, and 1,500 from Python. Each batch costs a signature,
a gRPC message, and a check of that signature at every member. The aim was 500,000 and 50,000.

[The manual](../docs/records.md) has the result, and [its figures](../docs/benchmarks.md#records). All of it is in the clients: the node, the wire and the disk are unchanged.

## Choices that were argued, not measured

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who packs | the client, on top of the exactly-once producer | the node: the producer's signature must cover what is stored |
| the envelope | fixed little-endian fields | protobuf: its parsers differ in what they accept, and members must agree on a batch's records. Varints would save 2 bytes in 304 |
| a bad envelope | none of its records, a report, and reading goes on | stopping: any member could halt every ledger. Giving the records before the fault: the result would depend on the decompressor's buffering |
| a position within a batch | the reader's `half_read`, kept with the ledger's state | in the node's cursor: a new stored format, for something that the node cannot check |
| a record in doubt | the answer carries the batch's very bytes | packing it again: another linger or zstd gives other bytes. The node would call that a conflict, the producer would take a new number, and the records would be saved twice |
| `tail --consumer --count` within a batch | it finishes the batch | stopping there: a loop of `--count 1` would print the same record for ever |

A bound on each envelope is not enough against a bomb. 16 MB of zeros compress to under a kilobyte, so one response can hold a thousand of them. The readers therefore
unpack one batch at a time.

## The batch's size and zstd's level

20,000 synthetic pacs.008 messages from `tools/bench-records`, compressed through Python's binding. Speeds are by CPU time, the median of three.

| records in a batch | level | ratio | MB/s |
| --- | --- | --- | --- |
| 1 | 1 | 1.84 | 44 |
| 14 (16 KiB) | 1 | 5.28 | 280 |
| 56 (64 KiB) | 1 | 6.23 | 350 |
| **226 (256 KiB)** | **1** | **6.60** | **417** |
| 900 (1 MiB) | 1 | 6.74 | 499 |
| 226 | -1 | 4.82 | 519 |
| 226 | 3 | 6.53 | 261 |
| 226 | 9 | 7.29 | 57 |

zstd's own default, level 3, is slower here and no smaller. A batch of 1 MiB gains 2%, and takes 84 ms to cross a link of 100 Mbit/s.

End to end, with the origin's uplink shaped to 100 Mbit/s by `tc`, zstd alone gains 6.4 times. The link's ceiling is 12.5 MB/s: 10,800 messages a second
plain and 71,400 compressed. The runs reach 94% and 91% of that. It stays off by default, since it can do nothing for encrypted records.

## The roofline

A full batch has 862 records of 300 bytes, so signatures stop mattering and bytes take over. At 663,000 records a second, `top` showed one core for the whole C++ client,
producer and reader together, and 47% for its busiest thread, which hashes, signs and sends. So the client should reach about 1.4 million.
The busiest thread of all was the origin's log writer, at 87%, with all three nodes on one disk.

In Python the interpreter is the limit. Making, setting and reading a `concurrent.futures.Future` costs 14 to 16 µs, of the 20 that the aim allows a record.
A batch's records share one future instead, and each has a view of it with two fields: 0.7 to 1.0 µs.

The idle machine was available for only part of the runs. There Python gave 177,000 and 193,000, asyncio 117,000, and the command 321,000.
The manual has a later, whole series, beside light work. With a load average above 150, C++ gave from 149,000 to 421,000, and Python 110,000.

## Wrong guesses

- **The first runs gave 13 MB/s from every client.** That was the network finding out its undeclared links, not the clients. The benchmark now declares them.
- **A busy Python sender would starve the signing thread.** So at first `send` also waited while a full batch did (078f59e3). With a sender that computes between records,
  on a loaded machine, three alternating pairs gave 16.9, 22.3 and 34.9 thousand a second with that rule, and 21.4, 25.1 and 39.2 without.
  The median wait for a receipt was 34, 32 and 23 ms against 32, 35 and 28. The rule was removed.

## Whether the two libraries agree

Besides the shared vectors, both unpacked the same 300,000 envelopes, each a valid or invalid one with a bit or two flipped, or a byte added or dropped. They agreed on all,
and accepted 27,491. Both used Debian's zstd 1.5.4. Another implementation or release of zstd may judge a *damaged* frame otherwise, and that was not tried.
