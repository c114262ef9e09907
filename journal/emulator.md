# An emulator that nodes cannot tell from a network

## The problem

Not every kernel has netem, and ours did not, so delay has to be made in user space. Nodes take a few milliseconds of extra delay
for a queue, so an emulator that is late teaches them that their links are full. And it has to carry 550,000 single
packets a second, or 30 Gbit/s, on the cores that the nodes leave it.

## What was chosen

- **Links hold no packets.** A link knows only when its wire will be free, which gives each packet's departure and
  the drop-tail decision at once. A packet is copied twice, by the read and by the write.
- **A fixed beat of 0.25 ms**, with separate threads for reading and writing, at real-time priority where that is
  allowed. It adds 0.7 ms to a round trip, of the 2 ms that we allow ourselves. Waking for each packet was not built.
- **Offloaded packets are split by time.** The first prototype passed them whole. At 20 Mbit/s one of 64 KB takes
  26 ms, so its first segment came that much too late, and one random loss took 44 packets. Now segments stay together
  only for 0.25 ms of the slowest link: one at 20 Mbit/s, four at 200, all at 10,000. A test holds the result against
  the same packets sent singly.
- **A late read gives the link credit.** A TUN device does not say when a packet was sent. Taking the time of the read
  turns a stall of ours into a queue that a nearly full link needs long to drain. Guessing an earlier time can deliver a
  packet sooner than the path allows, which would spoil a node's least round trip. So the wire counts as usable from when
  the device was last seen empty, but no packet leaves before it was read. This was reasoned, not compared by measurement.

## What failed

The first version (c90760b) read ping and iperf3 correctly, and still failed under load. We had taken it for granted that
allocating a 2 MB slab now and then was free. On this virtual machine the first touch of fresh memory costs 4.5 ms for
each 2 MB, which is 450 MB/s, and the network fills faster than that. The pool is now touched at the start, for every
link busy and every queue full (898e491). One run each of `make calibrate`, on 32 cores:

| load | slabs when needed: late by over 10 ms | latest | touched at the start: late by over 10 ms | latest |
| --- | --- | --- | --- | --- |
| 60 sites, 550,000 packets a second | 2.3% | 240 ms | none | 1.6 ms |
| 3 sites, 29 Gbit/s | 10.3% | 1,132 ms | none | 2.2 ms |

The same commit sized the threads by the traffic and not only by the cores, which took eight sites from 1.2 cores to 0.7.

The lab also did not work without root at first, although it entered a user namespace correctly: the ioctl that sets a
device's queue length wants the machine's root. Netlink sets it with the namespace's own (7bd63f2).

[The lab's network](../lab/README.md#calibration) has the calibration's figures.
