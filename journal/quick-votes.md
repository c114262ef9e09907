# Quick votes, and bundles that pay for them

## The problem

[A replay](shortening-a-commit.md) found 56 ms of a commit in the votes' timers and the reader's gathering. But votes already took 1.4% of the uplinks of `five-continents`, and far more on narrow links, so quicker ones had to get cheaper first.

Figures are **simulated**, with 6 s of warm-up and 6 s scored, or 12 and 8 for random networks. 0.005 of share and 15 ms of p99 are noise; the p50 and the control's percent are steady.
The simulator gained the missing syncs and the relays changed meanwhile, so compare only within a table. The switches are in the commits d3549763 and 69429a8a, which are not in the tree.

## The roofline

A vote must say which stream and which height, in one byte. Its MAC can be shared. A frame has 55 bytes of headers, unless it rides in a datagram that has room.
With votes that leave at once and cost nothing, the p99 is about 435 ms.

## Bundles

A bundle has up to 17 votes and the XOR of their MACs. The receiver can check it only once it has all those blocks. Seed 1:

| | share | p50; p99, ms | control, % of uplinks |
| --- | --- | --- | --- |
| before | 0.930 | 408; 499 | 1.91 |
| bundles of all votes | 0.933 | 418; 495 | 1.56 |
| and the reader counts votes as they come | 0.932 | 406; 479 | 1.63 |
| the same, with bundles of six | 0.933 | 396; 471 | 1.68 |
| only votes that have waited 20 ms are bundled | 0.932 | 401; 482 | 1.63 |
| **all but the vote on the voter's own stream** | **0.937** | **391; 474** | **1.22** |

So the 17 ms come from counting at once, and bundles cost no time. Only 0.6% of them wait for a block, for 13 ms.

**One stream must not hold up others.** A node asks a voter for single votes once a bundle does not fit, or has waited a tenth of the largest round trip. The voter repeats its votes, and bundles nothing for 32 frames. That doubles each time that it is soon asked again, up to 2,048.
A stalled stream, or a hostile origin, thus brings back the old cost, and delays a few other blocks by about a round trip each time.

| a bundle may wait | `five-continents`: control | with a committee: p50; p99 | network 880021: control; p99 |
| --- | --- | --- | --- |
| half a round trip | 1.18 | 356; 429 | 12.4; 772 |
| **a tenth** | **1.22** | **334; 406** | **13.7; 616** |
| no bundles | | 330; 402 | |

With a loss of packets (`lossy`, at half a round trip) control fell from 2.30 to 1.64, and the p50 went from 393 to 395 ms.

## When votes leave

| seed 1, with bundles | share | p50; p99 | control | modelled cores |
| --- | --- | --- | --- | --- |
| before: near peers wait for up to three intervals | 0.942 | 394; 471 | 0.80 | 16.3 |
| and votes take any train, within 1/30 of the voter's uplink | 0.935 | 386; 475 | 0.94 | 16.5 |
| the same, and fewer peers count as near | 0.935 | 374; 459 | 0.99 | 16.6 |
| no trains earlier, but half the interval | 0.933 | 371; 457 | 1.26 | 17.2 |
| none counts as near, any train, and 1/32 of the voter's own uplink for all its votes | 0.935 | 386; 486 | 0.89 | 16.3 |
| **the same, of the mean uplink** | **0.935** | **371; 462** | **0.91** | **16.2** |

The rule now has no distances. Votes wait for as long as keeps them within 1/32 of the mean uplink and of the peer's downlink, but for at most a third of the round trip. They take any train after that, up to four in an interval.

| before, and after | share | p50; p99 | control |
| --- | --- | --- | --- |
| `five-continents`, seed 2 | 0.939 → 0.939 | 394; 471 → 370; 459 | 0.82 → 0.92 |
| seed 3 | 0.936 → 0.936 | 393; 481 → 369; 464 | 0.82 → 0.93 |
| 880005 | 0.756 → 0.754 | 370; 490 → 371; 489 | 12.9 → 13.0 |
| 880019 | 0.716 → 0.711 | 297; 371 → 301; 377 | 4.6 → 4.6 |
| 880021 | 0.764 → 0.780 | 459; 588 → 474; 618 | 11.0 → 9.2 |
| 880026 | 0.803 → 0.815 | 591; 832 → 606; 829 | 10.4 → 8.8 |
| 880044 | 0.824 → 0.834 | 316; 461 → 339; 474 | 4.7 → 4.4 |

On fourteen new random networks, 991001 to 991014, the p50 changed by −15 to +3 ms, and the share by less than 0.011 in twelve. One of the other two was still working off a backlog.
The last, 991005, swings between 0.82 and 0.90 with its seed, under both rules. So the gain is mostly for large networks of many regions.

**The aims are missed:** 330 and 420 ms, and 210 and 280 for `small-payments`, which went from 239 and 287 to about 234 and 285. Votes now add some 27 ms to the p99 of instant ones, with the syncs. The rest is the data's way.
Narrow networks stay far below 0.90. In 880005 the control stays at an eighth of the uplinks, and we did not find out why.

## Wrong guesses

- **A block reaches a reader before the votes for it, since the same relays serve both.** Not before its origin's vote, which leaves when the block is saved. That one vote made a fifth of all bundles wait, for 100 ms, and half of the frames went without bundles.
  We first blamed fresh votes and built an age limit, which gained nothing. Nor does it hold for a committee, which the relays serve first.
- **A near voter's votes have time.** They do at the p99. The median commit at the last reader often waits for them.
- **A narrow voter should save its own uplink.** In `five-continents` 13 of the 60 have 20 Mbit/s, so the quickest quorum needs some, and all of them together have 4% of the uplinks.
