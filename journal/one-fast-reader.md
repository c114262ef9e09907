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

## A fifth producer's window

The first four `SubmitStream` calls got wide windows, even idle ones, and all others 64 KiB for each round trip. HTTP/2 cannot take a window back.
So a stream now gets a wider one when it fills its own within a second: a quarter of what is left of the same memory, up to 4 MiB.
`Flood.OfIdleProducersLeavesBusyOnesTheirWideWindows` reads the windows off the wire.
