# Where the slowest batches wait

## The problem

Five scenarios kept their throughput and missed their latency. Before changing anything, we logged every chunk in the flow simulator, and split
the time of each block's last chunk into its wait at the origin, its distance, and its wait at the relay. Means of the slowest 2% of blocks, in ms:

| | origin | distance | relay | which chunks |
| --- | --- | --- | --- | --- |
| `five-continents` | 5 | 233 | 124 | South America's, through Europe. The median block had 162 and 106. |
| `big-batches` | 222 | 144 | 851 | the direct part of an origin with a 20 Mbit/s uplink |
| `two-hundred` | 2 | 126 | 786 | those through the twelve best-placed 50 Mbit/s relays, which ran at 85% in a network at 45% |

So there were different causes. All figures here are **simulated**, on shortened scenarios and one seed unless more are shown. The options were
switches in a throwaway build, and those that lost were not kept.

## The oldest chunk first

A chunk that had come far waited as long as one from next door. Now a relay orders its queue by when each chunk left its origin, which it
reckons from the round trip. That took p99 in `five-continents` from 351 to 314 ms, at the same share. Lowering the queue's target from a quarter of
the largest round trip to a fifth gave 299 ms, for 0.4% of share. A sixth without the new order gave only 330 ms.

Counting the way 1.4 times gained 1 ms. A longer target for well-placed relays lost 8 ms. A faster response gained nothing.

## The origin's own relay

Later, longer turns cost `five-continents` 12 ms, and we looked again. Shorter queues at the relays gave 3 ms for 0.8% of share, and a cost that grows with the square of the way gave nothing.
The log showed why: the slowest chunks had made no detour at all. They were a large block's direct part, 150 ms in the origin's own relay. A head start for those made p99 worse.
Now at most 30% of a stream is planned to go directly, not 60%, and the own queue counts three times in the choice of a relay. Either alone gave about 5 ms.

| p99 in round trips | `five-continents` | `two-hundred` | `one-narrow-of-eight`, six seeds | `big-batches` | eighty drawn networks, paired |
| --- | --- | --- | --- | --- | --- |
| before → after | 1.04 → 0.98 | 1.52 → 1.40 | 1.27 → 1.03 | 1.76 → 1.83 | no change |

It also made a test of late hosts fail, by exposing a flaw: first hops could not hold up a round, but could keep the next from beginning. Their lead now counts from when a round is due.

## Long blocks spread wider

A batch of `big-batches` lasts up to a second of its stream. A relay that has only one client needs that long to send its part, however the
part is chosen. So each relay must have many clients, and each block many relays. The longer a block lasts, the less distance counts, the smaller a share may be,
and the less goes directly. For short blocks that is a loss (`five-continents`: 351 → 393 ms), so it grows with the square of the length.

| | share | p99 |
| --- | --- | --- |
| before | 0.90 | 1,033 |
| only a smaller direct part | 0.91 | 974 |
| spread over nearly all relays | 0.94 | 669, 686 |
| and chunks of a quarter of a datagram for small relays | 0.94 | 669, 705 |
| spread, and headroom for relays that move in coarse steps | 0.94 | 617, 618 |
| spread, and a strong response to one relay's queue instead | 0.87 | 747, 628 |
| spread, and avoiding long queues chunk by chunk instead | 0.92 | 733, 712 |

Once a block was on forty relays, it waited for the worst, and that was nearly always a 20 Mbit/s one. Its queue moves in steps of 35 ms, and among long blocks the
grants must respond gently, so the queue wanders by hundreds of milliseconds. Such a relay is now booked up to 30% less, and the others more.
We had expected that steering chunks away from long queues would do the same. It made the median worse too, probably because the gate then saw shorter queues and admitted more.
Headroom on all relays was worth 6 to 27 ms for 1.2% of share, and was left out.

## Slow start

Until its relays had heard of it, a stream took a tenth of each. That was too much when sixty start together, and too little for one alone.
Now it takes 1.4 equal shares, and four more bytes for each that an unqueued relay confirms. "Bursts" is `five-continents` at a twenty-fifth of its load, each site on for 0.3 s in 4.3.

| | `opening-bell`, worst window's p99 | bursts, `submit_p99_ms` (delivery alone takes 260) |
| --- | --- | --- |
| a tenth | 1,126 | 897 |
| a tenth, growing by 2 | 1,155 | 416 |
| 2 equal shares, growing by 2 | 600 | 643 |
| 1.7, growing by 6 | 540 | 425 |
| the same, and a round trip of credit at the gate | 818 | 416 |
| 1.4, growing by 4, and two blocks of credit | 510, 553, 541 | 399 |

## Herding among two hundred

An origin that sends a block every second or two knows a relay's queue only from a heartbeat, which is up to a second old. All saw the same short queue, and all filled it.

| `two-hundred` | p99 | `submit_p99_ms` |
| --- | --- | --- |
| with the changes above | 647 | 753 |
| a wait predicted from the relay's reported use of its uplink | 755 | 825 |
| our own last chunks count three times | 582 | 681 |
| the relay's usual queue counts too | 480 | 742 |
| both, twice each | 430, 397 | 598, 583 |
| and two blocks of credit at the gate | 418, 395 | 500, 480 |

Keeping closer to the planned shares was worse in an earlier build (691 → 799 ms), probably because prices take tens of seconds to settle at that size.
In full networks the two terms cost the worst origin about 0.03 of its share (six sites with symmetric links, four seeds), so they apply only while the network has room.

## The result

Simulated at full length, just before c1c3c96. The three figures of a cell are seeds 1, 2 and 3.

| | before | after |
| --- | --- | --- |
| `big-batches`: p99 | 944, 958, 948 | 523, 537, 530 |
| its share; its worst origin's | 0.90; 0.83 | 0.93; 0.90 |
| `opening-bell`: worst window's p99 | 1,168, 1,168, 1,180 | 516, 547, 576 |
| `five-continents`: p99; share | 351; 0.945 | 302; 0.940 |
| `real-map`: p99; share | 425; 0.949 | 368; 0.948 |
| `two-hundred`: `submit_p99_ms` | 723 | 553 |

## Where it is weak

- A burst still waits about half as long for admission as for delivery.
- `saved_size_ratio` in `big-batches` ranged from 0.87 to 0.94 over 18 full runs, whatever the setting. Each origin saves only about a hundred batches, so the least of sixty means is mostly noise.
- Of 44 drawn networks with their impairments removed, nearly all of them saturated, those that missed the promise before still miss it. They have symmetric or narrow downlinks,
  four sites, or very slow streams. Seeds 16, 45, 62 and 63 are noisy, and were as bad just before these changes.
