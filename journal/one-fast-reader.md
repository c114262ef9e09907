# One fast reader

## The problem

One subscription gave way near 2 GB/s, with seconds of delay. All figures so far were of the lab's own client, so we first let `member` read through the C++ library.

## Where the time goes

Core-seconds for each GB, at 2.8 GB/s over loopback, on a busy AMD EPYC of the fifth generation:

| thread | | of which |
| --- | --- | --- |
| the node's sender | 0.29 | 0.09 the copy. Nearly all the rest is the kernel's: TCP, and taking, clearing and freeing pages |
| the node's reader of the stores, once the subscriber is behind | about as much | the copy, the page cache's index, the checksum |
| the ledger | 0.25 | 0.10 protobuf's copy, 0.03 the kernel's, 0.05 the lab's check |

Each is one thread, and near [its roofline](direct-writes.md#serving). With TLS, the node took 1.4 and the ledger 1.5. So no tuning of one call gives much.

## The options

| option | why, or why not |
| --- | --- |
| A ring in shared memory | It would save about 0.2 at the node, a twentieth of `member`. But it needs a second transport, and helps no ledger on another machine or with TLS. |
| `vmsplice`, with a ping to prove that the pages were read | After a broken connection, the reader's socket still points at memory that the node uses again. |
| The library names origins in several calls | A member that joins later is in none of them. |
| **Shares: call *i* of *n* gets the origins with that remainder** | It multiplies all three threads, over any transport. |

Only the last was built. The node advises it after 64 full responses within half a second, if it has several threads for sending: one for each 7.5 Gbit/s or part of it, where it was 10.
The library then subscribes again from its cursor, as after any break. If one share's call ends, it goes back to a single call, since a share that the node refused would otherwise stand still unnoticed.
A single stream is never divided, and Python ignores the advice.

## The allocator

The lab sets glibc's thresholds, and that hid the largest cost. A program with the defaults gave each response's memory back to the kernel, and took it again.
Both libraries now free one block of 16 MiB when a subscriber is made. glibc then keeps up to twice that in each arena, unless the program has set its own limits.

| reading a backlog of 1.7 GB, two or three runs on an overloaded host | page faults a MB | the reader's core-seconds a GB |
| --- | --- | --- |
| C++, one call | 65, 122 | 0.54, 0.78 |
| four shares | 178, 174 | 1.03, 1.29 |
| and that block | 25, 42 | 0.50, 0.53 |
| and gRPC's windows fixed at 4 MiB; not kept | 7, 8 | 0.44, 0.49, but a quarter slower |
| Python | 61, 109 | 0.83, 0.87 |
| and that block | 22, 12 | 0.62, 0.66 |

In shares, a reader that is behind holds about 200 MB, most of it in gRPC's windows.

## One member

`member --library --warmup 3 --measure 4`, in turn on a quiet machine of 32 cores without IFMA, with up to 0.8 cores stolen. No run had a violation. The lab's allocator is tuned in both, so this is the gain of shares and of one more thread.

| | | MB/s read | Gbit/s out | the node's cores | its senders' | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `--link 25000 --in 2500 --out 20000` | before | 2,368 · 2,311 · 2,157 | 13.9 · 20.3 · 11.0 | 8.0 · 8.6 · 8.3 | 0.9 | 2,031 · 2,589 · 3,325 |
| | after | 2,504 · 2,513 · 2,466 | 19.6 · 18.5 · 14.9 | 9.4 · 9.6 · 9.1 | 1.3 | 75 · 108 · 137 |
| `--link 40000 --in 3500 --out 2000` | before | 1,780 · 1,851 · 1,675 | | 10.2 · 10.1 · 10.9 | 0.85 | 5,734 · 5,516 · 5,435 |
| | after | 3,729 · 3,686 · 3,496 | | 11.8 · 11.6 · 11.7 | 2.1 | 2,078 · 2,547 · 1,983 |

At 3,500 it was still catching up when the run ended, so the peak is about 3.7 GB/s.
**Missed:** six cores and 50 ms at 2,500 MB/s. Nor did we save a copy: the senders take 0.53 core-seconds a GB in shares, and took 0.39 in one call. A subscriber that keeps up, as at 690 MB/s, is served as before.

## A fifth producer's window

The first four `SubmitStream` calls got wide windows, even idle ones, and all others 64 KiB for each round trip. HTTP/2 cannot take a window back.
So a stream now gets a wider one when it fills its own within a second: a quarter of what is left of the same memory, up to 4 MiB.
`Flood.OfIdleProducersLeavesBusyOnesTheirWideWindows` reads the windows off the wire.
