# Repair from the nearest holder, and under heavy loss say twice what was sent

## The problem

A block is late if any of its datagrams is lost on the way to any of 59 peers. At 0.1% loss that is about every second block, so
the p99 is a repair time. And headers leave only about 94% of the optimum, where 90% is promised.

## What was tried

In each, a relay's next round tells what its last one sent (`Sent`), so a receiver knows a loss from a chunk that is only slow.

- **Nearest**: the receiver asks its nearest neighbour.
- **Sender**: it asks the relay that sent the datagram, twice, before anyone else.
- **Parity**: one XOR datagram for every 16 or so that a relay sends to a receiver, across rounds, since a round has only one to five.
  The plan leaves room for it. Nearest repair runs beside it.
- **Spare parity**: a group is closed whenever the uplink would idle, and never in a full network.
- **Told twice**: nearest, and two rounds tell of each chunk.
- **Kept** (0cf6c02, measured on top of 8e11ffe): told twice, but only while a quarter of the receivers see heavy loss.

All figures are **simulated** (`tallyrun-sim`, packet by packet, without disks or CPU limits). Several numbers in a cell are
seeds 1, 2, 3; "-" was not run. "Random N" is `tallyrun-sim random --seeds N --print`. The alternatives are in commit 0b1c898
(`--trial`, `multicast/trial.h`). They were measured on top of e9fc88c, a little earlier, so a rerun will differ slightly.
[Every run](trade-off-runs.csv) is listed, with throughput and fairness. None had a violation.
Random 17 is lightly loaded and random 23 saturated; both lose about 0.2%.

p99 in ms:

| | nearest | sender | parity | spare parity | told twice | kept |
| --- | --- | --- | --- | --- | --- | --- |
| lossy | 375 | 605 | 372 | - | 371 | 373 376 377 |
| lossy, 1% loss | 763 | 915 | 756 | - | 526 | 553 |
| busy-few, 1% loss | 665 | - | - | 682 | 532 | 533 |
| eight, 0.1% loss | 428 434 401 | 517 539 530 | 410 369 377 | 508 431 439 | 441 458 413 | 443 414 419 |
| eight, 1% loss | 697 704 695 | 792 811 790 | 636 642 695 | 742 738 715 | 659 643 699 | 614 609 594 |
| random 17 | 213 177 183 | 322 319 319 | 195 192 201 | 195 185 196 | 208 178 194 | 213 184 197 |
| random 23 | 239 239 239 | 346 350 349 | 239 237 240 | 239 240 239 | 241 239 240 | 241 246 242 |

The worst origin's p99 in ms:

| | nearest | sender | parity | spare parity | told twice | kept |
| --- | --- | --- | --- | --- | --- | --- |
| lossy | 571 | 738 | 625 | - | 489 | 467 479 495 |
| lossy, 1% loss | 939 | 1105 | 1002 | - | 915 | 919 |
| busy-few, 1% loss | 1069 | - | - | 945 | 849 | 809 |

Share of the optimum:

| | nearest | sender | parity | spare parity | told twice | kept |
| --- | --- | --- | --- | --- | --- | --- |
| lossy | 0.934 | 0.932 | 0.880 | - | 0.930 | 0.930 0.930 0.930 |
| lossy, 1% loss | 0.922 | 0.923 | 0.875 | - | 0.919 | 0.922 |
| eight, 0.1% loss | 0.933 0.932 0.934 | 0.934 0.930 0.932 | 0.886 0.886 0.883 | 0.935 0.929 0.933 | 0.929 0.928 0.926 | 0.932 0.930 0.932 |
| random 23 | 0.917 0.918 0.917 | 0.918 0.918 0.918 | 0.867 0.868 0.866 | 0.917 0.918 0.917 | 0.911 0.911 0.911 | 0.918 0.917 0.916 |

## The choice

- The sender is often on another continent. Asking it costs 230 ms on `lossy`, and breaks the promise.
- Parity costs five points of throughput, which breaks the other promise. It helps where neighbours are far (up to 65 ms among
  eight sites), and not at the p99 among sixty. A small relay needs half a second to fill a group.
- Spare parity is free at saturation, where it does nothing. With room it adds 15 to 30% to the traffic, and the p99 stays.
- Telling twice costs about half a point, and at 1% loss among sixty it gains 130 to 240 ms. On `lossy` it brings the worst origin
  under 600 ms on every seed; on top of 08a7c67, without it, that was 579 617 670 ms. In small networks at light loss
  it gains nothing, so it is on only when members x loss² passes 5e-5: from 0.09% among sixty, and 0.25% among eight.

## A wrong guess

We expected parity to win at 1% loss. But nearest and both parities all ended near 750 ms, which pointed at something
they shared. The word of a loss is itself lost 1% of the time, and then the receiver waits a whole round trip before it asks.
Ten more bytes did what 6% of parity did not.

## What is still missed

At 1% loss the worst origin's p99 is 800 to 900 ms, and `eight` sits at about 600 ms. Reed-Solomon codes, parity on first hops and
bursts of loss were not tried. Later, [neighbours' word](lazy-push.md) dealt with bursts, and replaced telling twice.
