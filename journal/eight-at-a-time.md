# Small batches: signatures eight at a time

## The problem

A batch of 512 bytes is nearly all signature. With [a table for each key](known-keys.md) a check took 14 µs, and checks were 72% of a node at 100,000 batches a second.
The aims: to receive 500,000 a second on 6 cores; to save 200,000 at one origin, and 90% of that under four times the load; and `small-payments` on half the CPU.

## The roofline

A check is 80 additions of 7 products and 25 doublings of 8: 760 products, and some 270 more for an inversion, which many checks can share. With AVX-512 IFMA eight products take
50 multiplications and about 50 other instructions, so 25 cycles on four vector pipes. That is 2,400 cycles a check: 0.9 µs at the nominal 2.6 GHz. We reach 1.44.

## The options

One thread of the development machine (AMD EPYC with IFMA), 120 keys in random order, the best of five passes.

| | µs a check |
| --- | --- |
| libsodium | 48.7 |
| the curve in one lane, one equation | 14.4 |
| 64 share an inversion, which any processor gains | 11.7 |
| eight lanes, one in use | 15.2, so a lone check keeps to one lane |
| eight lanes, eight equations | 2.03 |
| eight lanes, 64 equations | 1.44 |
| **the same, with SHA-512 (0.33) and finding the keys** | **1.83** |

- **A random sum of many equations** is the usual way. We did not build it: it passes some signatures with a part of small order only by chance, and members must agree.
- **A prototype** took 5 µs, on other cores. It gathered its entries, carried after every sum, chose entries lane by lane, and inverted for every eight. We changed all four together.
- **A compiler flag for one file** would have reached the standard library's inline functions, which the linker shares. A pragma around the templates does not.

The curve is written once, over a `Word` of one lane or eight; only loading and multiplying differ. Both use the same tables, still 9 MB at most. libsodium still judges whatever they do not confirm.
Tests compare each width with it directly, on points of small and mixed order, encodings that are not canonical, and scalars at their bounds. Limbs at their bounds are compared with OpenSSL's integers.
`fuzz/signatures.cpp` drives a signer who breaks rules.

## What else cost for each batch

| change | how we knew | by itself |
| --- | --- | --- |
| The gate follows the checks that members report (d6c59545, cb9ca1d0). A node times its own at the start. The old constant remains as the least that is believed, or one liar could throttle all | with fast checks the origin still saved 91,000 a second, on two cores | it was the only limit at that rate |
| Leaves of many batches are hashed side by side, and a thread keeps its hashing context (f7791be3) | OpenSSL was over a third of checking | a digest of 512 bytes 0.78 → 0.52 µs; of 16 KiB 11.3 → 5.0. A lone small batch costs 5 to 10% more |
| An overtaken number is refused unchecked (ba376817) | refusals leave gaps, and after 256 an older batch counted as a retry: a job and a check of its own | not timed alone |
| Requests and outcomes cross threads in groups; receipts of one sync share a timer (e65d6acb) | the profile | for each batch, the API's thread 4.4 → 1.9 µs and the engine's 5.8 → 3.0. The first run was overloaded and the second not, which flatters |

## Every run

All are shortened, and none had a violation. `member` had `--in 290 --own 0.5 --out 3000 --batch-least 512 --batch-most 512 --block-batches 200`; it cannot drive a2d779ac.
The origin is `lab/one-origin-small.toml` with `--load-factor 3.4` (204,000 a second) or 13.6. At 13.6 the lab's producer is late, so the lab calls those runs not valid, and many batches expire before they are sent.

**The development machine,** with IFMA, 3 or 4 s scored. These are fewer than three runs each, and only partly in turn.

| | a2d779ac | 67ef1727: the checks alone | just before b8ec9e7b | b8ec9e7b |
| --- | --- | --- | --- | --- |
| received a second; cores | | 504,000; 4.0 | | 503,000; 4.5, with 0.4 withheld by the host |
| saved a second; cores | 75,000; 5.2 | 91,000; 2.0 | 203,000; 2.3 | 195,000, none refused; 2.5 |
| under four times the load | 29,000; 7.1 | | 252,000; 3.2 | 196,000; 2.7 |
| `small-payments`: all nodes' cores | 16.2 · 19.4 | 8.7 | | 9.5 · 9.2 |
| its p99, ms; none was refused | 403 · 413 | 205 | | 207 · 208 |

**A fresh 32-core machine,** in turn, 4 to 10 s scored. We took for granted that it had IFMA, and did not record its flags. It behaves like one without: a batch costs 20 µs, and the gate stays at its least.

| | a2d779ac | b8ec9e7b |
| --- | --- | --- |
| received, thousands a second | | 494 · 471 · 452, on 9.6 to 9.7 cores |
| saved, thousands a second | 92 · 91 · 91, on 5.5 to 6.0 cores | 92 · 91 · 91, on 4.2 to 4.3 |
| under four times the load | 74 · 21 · 47 | 108 · 46 · 88 |
| `small-payments`: all nodes' cores | 19.8 · 19.7 · 20.2 | 16.5 · 15.8 · 15.7 |
| its p99, ms; none was refused | 405 · 444 · 449 | 354 · 337 · 325 |

## Still missed

- **Every aim of rate and CPU, on that second machine.** Without IFMA only the shared inversion helps. AVX2 would need limbs of its own.
- **An overloaded origin whose gate binds on checks** fell to 46,000 there, on more cores than at 91,000. So it still checks batches that it then refuses. The likely cause, not tested: the drafter checks
  20 ms of the gate's rate *in bytes* ahead, which is half a second of such batches, and those expire or are overtaken while they wait.
- **Half the CPU in `small-payments`, in every run.** The one pair in turn gave 0.47, but the means give 0.53. After the first change the curve was a sixth of the profile. The kernel was 40%, nearly half of that in syncing the origins' logs. Letting blocks linger would save syncs,
  but it would slow every producer that waits for its receipts, so we did not.

Under overload with IFMA the engine's thread is full, a third of it in the waiting room's three indexes.
