# A node's surroundings

Five faults showed only beside the things that an operator puts around a node.

## A log that nobody reads

With its standard error a full pipe, the engine's thread stood in `write`, and the member went silent.
`O_NONBLOCK` would change the descriptor for every process that shares it, and does nothing for a file on a stalled disk. So a thread of its own writes,
from a queue of 1 MiB. Beyond that, whole lines are dropped and counted. The price is that a crash can lose the last lines, so an error waits
up to 20 ms to be written, unless the reader is behind already.

## A proxy's limit

Behind nginx's default of 1 MiB, a batch of 2 MB was sent 77 times in 5 s, and none behind it was saved.

| option | why, or why not |
| --- | --- |
| Back off | Less traffic, but the others stay blocked. |
| Recognise status 413 | Other proxies say it otherwise, and the batch at the head may be innocent. |
| **Send the oldest batch alone after a rejected call, and give it up after three** | Chosen. Any end but `UNAVAILABLE`, `CANCELLED` and `DEADLINE_EXCEEDED` is a rejection. |

The answer is "unknown", not "refused": the client cannot know what a proxy has passed on.

## A container's limits

Defaults followed the links and the host's memory. They now stay within the tightest cgroup above the process, and its CPU affinity. Memory takes three quarters, since
socket buffers and the file cache count against a container; that share is a guess, not measured. What is configured stays as it is, with a warning if it cannot fit.

## A filling disk

Status said 580 s for a disk that filled in 90. Growth was averaged over a minute, from zero, so ten seconds into a load it showed 15% of the rate.
A short average alone would raise alarms between the trims of a store that is in balance. So the forecast takes the larger of the two only if nothing was trimmed in the last minute.
It also counts the room that the other store, or anything else, takes from the same disk.

## gRPC's codes

The server now gives the standard's answers. One has a price: `RESOURCE_EXHAUSTED` also means a shortage that passes, so our clients would have resent an oversized request for ever.
They tell the two apart by gRPC's own words, "larger than max".

The fuzzer of `submit_request.cpp` compares it with the generated parser. In its first run it found that ours took sizes padded to more than five bytes, which protobuf refuses.
The server's fuzzer found nothing in 65,000 conversations. It cannot see into nghttp2, which is not built for it.
