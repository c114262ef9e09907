# Starting on a link that nobody declared

## The problem

An undeclared link started at 10 Mbit/s, and climbed as cautiously as one that is known: a downlink by about a quarter a second. In the simulator, `cold-start` needed 24 s.
A member that restarted told everybody of a 10 Mbit/s downlink, and all origins obeyed.

## Options

As in BBR, an unknown link is now tried at a multiple of what it carries, until a queue forms. The figures are from the first 14 s of `cold-start`, simulated, one run each.
The p99 is what those seconds would give in the whole 45.

| first guess, Mbit/s | uplink's gain, and the memory of its use | ramp, s | p99, ms | |
| --- | --- | --- | --- | --- |
| 10 | 1.7 over 300 ms | 7.0 | 722 | At so low a rate, one batch takes most of a second to leave. |
| 25 | the same | 4.3 | 636 | |
| 50 | the same | 2.3 | 1,448 | The small uplinks overflow. |
| 100 | the same | never | 6,486 | |
| 25 | 1.7 over 100 ms | 2.9 | 867 | The report overshoots, and relays are given more than they can send. |
| 20 | pace at 1.7, but report only what was carried | 5.3 | 580 | Two rates where one does as well. |
| 20 | **1.6 over 300 ms**, no growth while a queue shows | 4.7 | 544 | Chosen. |

The downlink's gain is 3, since it must stay ahead of the uplinks while its reports take half a second to act. In full runs `cold-start` ramps in 5.1 and 5.5 s, with a p99 of 426 and 428 ms,
and `true-rates` undeclared in 8.6 s. We did not build padding to test a link before there is load: every start would cost as much CPU as real traffic at 10 Gbit/s.

A stall or jitter must not end the start, or the slow climb takes over: with jitter, a saturated network needed 12 to 16 s. A reading is now taken back if the queue stayed short, or if the
link carried a quarter more while the queue fell than while it rose. Then it needed 5 s.

## After a restart

The peers remember a member's last reported uplink and tell it in their heartbeats. That needs no file, and works after a wiped disk too, but not when all restart at once.
The downlink is learned from what the peers' downlinks carry, since all receive the same streams. Such figures only raise a guess, and only in the first six round trips, so a liar can cause one overshoot at most.
The first heartbeat leaves before any of this is known, and so it limits nobody. With the fast start alone `untold-restart` had a `bystander_share` of 0.89, and with these 0.997. One run in the lab gave 0.997 too, and a `bystander_p99_ms` of 230.

## Shallow buffers

The tolerated queue, 8 ms, nearly fills a 10 ms buffer, so each trial lost a few datagrams: too few for most probe peers to see. Where the network loses datagrams at all, an uplink now
yields at half of that queue. `eight` with 10 ms buffers, three seeds: p99 1,169, 760 and 487 ms before, and 455, 420 and 417 after.

## Still open

A link far below the first guess overflows in the first second. `eight` undeclared, whose smallest uplinks have 4 Mbit/s, ramps in 8.6 s, and batches of its first three seconds take up to 3.4 s.
