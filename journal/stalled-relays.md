# A stalled relay: resend, and start early if there is room

## The problem

A frozen relay holds chunks of other origins, whose streams stop at those chunks. Bystanders should still see a p99 under two
round trips and nothing over a second.

## What was tried

- **Detect**: a relay sends receipts every 20 ms while it holds work. After 80 ms of silence, beyond its usual time to answer, the
  origin resends through others.
- **Copy**: as many whole blocks as fit under 90% of the uplinks also go through a second relay. A copy is dropped if that relay
  has a queue. Detection runs beside it.
- **Hedge**: detect, and while the uplinks are under 90% full, copy what a relay holds after 30 ms of silence.

All figures are **simulated** (`tallyrun-sim`, packet by packet, without disks or CPU limits). Several numbers in a cell are
seeds 1, 2, 3; "-" was not run. "Random N" is `tallyrun-sim random --seeds N --print`. The alternatives are in commit 0b1c898
(`--trial`, `multicast/trial.h`). They were measured on top of e9fc88c, a little earlier, so a rerun will differ slightly.
[Every run](trade-off-runs.csv) is listed, with throughput and fairness. None had a violation.
The last two columns are on top of 8e11ffe, without and with the hedge that was kept (772319f). In the random networks, the three
largest uplinks are paused for 2 s each; their round trips are 112 and 232 ms.

Bystanders' p99 in ms:

| | detect | copy | hedge | detect, later | hedge, as kept |
| --- | --- | --- | --- | --- | --- |
| stalled-relay | 345 362 346 | 358 375 366 | 348 361 346 | 348 364 354 | 346 364 349 |
| stalled-relay at 40% load | 235 | 326 | 230 | - | - |
| random 2, stalls | 138 134 132 | 149 153 144 | 135 132 127 | 136 126 130 | 137 131 126 |
| random 4, stalls | 558 518 415 | 316 277 289 | 267 502 226 | 656 521 397 | 650 530 389 |

Bystanders' worst batch in ms:

| | detect | copy | hedge | detect, later | hedge, as kept |
| --- | --- | --- | --- | --- | --- |
| stalled-relay | 537 619 983 | 550 644 555 | 476 481 483 | 566 593 530 | 530 493 528 |
| stalled-relay at 40% load | 395 | 438 | 278 | - | - |
| random 2, stalls | 222 225 232 | 264 213 237 | 265 212 223 | 216 215 235 | 220 220 224 |
| random 4, stalls | 842 790 847 | 835 631 371 | 1093 885 656 | 1117 785 827 | 890 865 1132 |

What it costs when nothing stalls, as p99 in ms, and then as bytes on the wire for each byte delivered:

| | detect | copy | hedge |
| --- | --- | --- | --- |
| busy-few | 280 276 279 | 319 | 289 |
| random 2 | 105 | 115 | 106 |
| random 4 | 174 | 223 | 174 |

| | detect | copy | hedge |
| --- | --- | --- | --- |
| busy-few | 1.06 1.06 1.06 | 1.29 | 1.06 |
| random 2 | 1.09 | 1.27 | 1.09 |
| random 4 | 1.07 | 1.61 | 1.07 |

## The choice

Detect, with the hedge. Copies are paid for all the time: up to half as much traffic again, and 10 to 50 ms at the p99 of a healthy
network. At 75% load there is room to copy only a few blocks, and at saturation none. They won only on random 4.

The hedge is a small gain: it leaves the p99 alone and shortens the worst batch among sixty sites, for no traffic that shows.
With real processes (`tallyrun-lab`, random 4 with stalls, one run each) the bystanders had a p99 of 223 ms and a worst of 402 with it,
and 512 and 806 without, for 0.8% more traffic. That network's runs scatter as widely by themselves, so this shows no harm and little
more. On a starved host, a hiccup of 30 ms will pass for a stall. After these runs two rules were added: a copy is not hedged again, and what was hedged
is not resent once more when the stall is confirmed. A unit test had caught the origin sending such bytes twice.

## Wrong guesses

- We expected copies to win at 40% load, where most blocks fit twice. They lost by 90 ms, with the uplinks that much fuller.
- The first hedge waited for the relay's usual time to answer, and gained little. It now counts from the bare round trip.
- Two seeds of random 4 made the hedge look like a cure there. On later code the gain was gone: it had been luck.

## What is still missed

Random 4 misses two round trips (464 ms) on two seeds of three, with a worst batch of up to 1.1 s. The likely cause is not detection. A busy
origin with an 8 Mbit/s uplink has one large relay in its region; when that stalls, it can use only the small ones that already
have a share, until the plan moves. Parity across relays, which would cost less than copies, was not built.
