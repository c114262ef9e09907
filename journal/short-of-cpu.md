# A busy host is not a stalled one

## The problem

`thousand` puts 1,000 nodes on 32 hardware threads. It kept up for a minute or two, with a tenth of the machine idle, and then collapsed for good.
We had put that down to the amount of work. A trace of the healthy minute said otherwise: **every second byte was a duplicate**, and in the
collapse 18% of the machine was exchanging keys.

The chain was this. A hub let datagrams gather for 20 ms, and then waited for a core. An origin copies a chunk after 30 ms of silence, so it
copied most of them, and each copy is a thousand more datagrams. Once a small member had given up on four relays, it fanned out itself, and
so dialled the 950 members that it had never met: two core-seconds for one batch. Each step made everybody later.

## What we did

Shortened runs, 20 s of warm-up and 45 s scored (the first: 50 and 20), one each, with a little other work on the machine.

| | duplicates | idle cores | p99, ms |
| --- | --- | --- | --- |
| before (`d0a2709`) | 50%, then more | 0.1 | ∞ |
| Each member reports its **lateness**, and timers allow for it. Only hubs dial everyone. The others gather for 60 ms, hubs for 10. | 0.7% | 3.7 | 1,381 |
| Small hubs step down. Signatures are checked in place. | 0.6% | 3.2 | 1,557 |
| Subscribers wake once a turn, streams are found in one step, 80 ms. | 0.1% | 6.9 | 448 |

**Lateness** is how long a datagram waits between the kernel's stamp and our reading it. It rises by half at most every 100 ms, and fades over
seconds. So a starved host gets its time within a second, while a single pause changes nothing, and the next stall is found as fast as ever.
It is capped at four round trips, because it is the peer's own word. The simulators have no lateness, so their figures did not move.

The second row's tail came only in the seconds when the random load was 8% above its mean. Nothing was wrong but the lack of slack, and the
profile was flat: signatures 21%, and no other function above 1%. What helped was fewer wake-ups. Each of a turn's few blocks had woken
the subscriber's thread, which took the engine's core, and sent a response of its own.

Two smaller faults showed on the way. In the rush of a founding, three small members elected themselves before they heard of the large hubs, and then
spent 14% of their uplinks on control for ever. And all origins signed their first checkpoint in the same half minute, which each other member fetches.

## What failed

Sixty sites at 1/20 scale are short of CPU too, so we tried the same medicine there: gather for a third of the lateness (up to 5 ms), and let
the pacer make up for that much more. `five-continents --scale 1.5` on 22 cores, 10 s scored, in turn, twice:

| | share | p99, ms | the nodes' cores |
| --- | --- | --- | --- |
| one turn a millisecond (kept) | 0.909 · 0.924 | 434 · 396 | 16.8 · 16.5 |
| longer turns | 0.893 · 0.897 | 443 · 459 | 16.5 · 16.4 |
| longer turns, and more credit | 0.882 · 0.916 | 494 · 396 | 16.5 · 16.2 |

No gain: a thread that waits for a core takes longer turns anyway. These were switches in an uncommitted build.

## The price

A member of a thousand that is no hub delivers up to 75 ms later, a quarter of a round trip, also on a machine of its own.
