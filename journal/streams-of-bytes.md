# A stream is bytes, and the multicast knows nothing else

## The problem

The starting design cut each block into chunks. At the scale of `five-continents` a block is ten datagrams, so one datagram in
ten would be half empty, on each of 59 copies. And repair would have had two languages: "which blocks" for catching up, and
"which part of this block" for loss.

## What we chose

An origin's stream is its encoded blocks back to back, and a position is a byte offset. A chunk is an origin, an offset and bytes.

- A relay packs whatever is in its queue into full datagrams, across blocks and origins. The mean packet in the simulator is
  1,405 bytes of 1,500, control included, and headers cost 4.1% of the uplinks.
- One lost datagram and an hour's absence are the same thing, a gap, and one requester serves both.
- The multicast needs only a block's length. So it has no cryptography and no disk, and the flow simulator can run it on 27
  million packets in ten seconds. Every tuning decision in this journal came from that.

We did not build the other design; the reasons above were enough.

## What it costs

- A relay can alter a length, and so make a receiver wait for a block that will never end. The origin's heartbeat names the end of
  a block, which exposes that; for a dead origin, bytes that nobody can complete are forgotten after a few seconds.
- A wrong block does not say who spoiled it. The receiver keeps a hash of what each sender gave, fetches the block again from one
  holder who vouches for it, and compares.
- After a fence the same offsets may carry other bytes. Late chunks of the old history then fail verification like a lie, so
  nobody is blamed just after a fence.

## A wrong guess

Live chunks beyond a gap are kept while a node catches up, so that they need not be fetched again. We gave them three quarters of the
memory and thought the rest ample for repairs. In the lab a wiped node filled the rest with repairs that lay behind trimmed history,
fell back to one block at a time, and took 235 s to catch up. Now pieces far ahead are shed when repairs need the room (b908d72), and
the same run takes 13 s.
