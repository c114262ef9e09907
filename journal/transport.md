# Paced UDP, not TCP

## The problem

The promise is 90% of the raw link rate with a p99 under two round trips (600 ms), between continents. TCP would have
given us repair, congestion control and TLS for nothing, so it had to be shown to fail before we wrote our own.

## What was tried

A throwaway multicast (`experiments/spike.cpp`, commit 66a9703) ran `five-continents` over an emulated network: 60
sites at 1/50 of real rates, an optimum of 13.8 MB/s. Every origin offered the same part of its fair rate, in evenly
spaced 32 KiB batches, through its nearest relays. The spike knew the true capacities and had no disk, cryptography,
repair or measuring, so these are best cases. One run each; latency is to the last peer.

| transport | loss | offered | delivered | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| paced UDP | 0 | 90% | 90% | 265 | 413 |
| paced UDP | 0 | 94% | 94% | 277 | 414 |
| paced TCP CUBIC | 0 | 92% | 92% | 276 | 409 |
| paced TCP CUBIC | 0.01% | 90% | 90% | 280 | 558 |
| paced TCP CUBIC | 0.1% | 90% | 70% | 9,693 | over 1% undelivered |
| paced TCP BBR | 0 | 85% | 85% | 362 | 821 |
| paced TCP BBR | 0 | 60% | 60% | 322 | 806 |
| core NATS 2.9 mesh (no relays) | 0 | 90% | 39% | 58% undelivered | |

Scaling down flatters TCP, because its rate under loss depends on the round trip and not on the link. One pair at the
real rate (a 10 Gbit/s site sends each peer 170 Mbit/s), 300 ms apart, with iperf3 and CUBIC: 170 Mbit/s without loss,
and **16 Mbit/s at 0.01% loss**.

## The choice

UDP, paced to the plan. CUBIC is as good only on a path that never loses a packet, and BBR missed the latency promise
even at 60% load. The plan already knows each rate, and one pacer for an uplink can put first hops before fan-out, which
59 separate connections cannot. Over TCP a lost packet is also resent only by its sender, from the far side of the
world, while a neighbour 20 ms away has the same bytes.

The price is that repair, congestion control and sealing are ours to get right. We do not invent a handshake: keys come
from TLS 1.3.

## What this did not show

UDP under loss was not measured here, since the spike could not repair. At this point it was an expectation, which
`lossy.toml` tests on the product. QUIC was not tried.

## A wrong guess

The first TCP runs collapsed to 70-87% delivered, and TCP was not to blame: the plan had ignored acknowledgements.
Every site receives, and so acknowledges, the whole aggregate, which took about a tenth of the smallest uplinks. The
table has the runs after that was fixed. It is also why our own protocol does not acknowledge packets.
