# Wide combs, and four lanes

## The problem

At 500,000 batches a second, `member` took 4.75 cores on a processor with AVX-512 IFMA, and the threads that verify were half of that. Adding and doubling points were 22% of the node.
Without IFMA, [one equation was worked out at a time](eight-at-a-time.md).

## The roofline

With a comb of 3 kB a check is 80 additions and 25 doublings: 760 products. An addition in eight lanes was 1,106 instructions, and ran near the limit of four vector pipes. So only fewer additions could gain much, and those cost memory.

| combs of the key and the base | additions; doublings | products | memory for a key |
| --- | --- | --- | --- |
| 2 × 5 teeth, 1 × 10 | 80; 25 | 760 | 3 kB |
| 1 × 10, 1 × 10; by arithmetic | 54; 25 | 578 | 49 kB |
| **8 × 8, 6 × 11** | **58; 3** | **430** | **98 kB**, and 590 kB for the base |
| 13 × 10, 10 × 13; by arithmetic | 48; 1 | 344 | 640 kB, and 3.9 MB, which no second-level cache holds |

## What we built

Each figure is µs of one thread's time for a check, the best of many passes, on a host whose other hardware threads were busy. They vary by a fifth.

| change | before | after |
| --- | --- | --- |
| Wide combs, and 128 equations to an inversion; 60 keys in runs of 256 | 1.70 | 1.29 |
| SHA-512 of eight challenges side by side; not in turn | 1.29 | 1.47, 1.12, 1.08 |
| Times 19 in one instruction, not four; three of four pairs in turn, and the first was 1.08 to 1.16 | 1.08, 1.06, 0.96 | 0.98, 0.93, 0.83 |
| Without IFMA, the curve alone: wide combs | 15.1 | 9.2 |
| and four lanes of AVX2 | 9.2 | 4.95 |
| four lanes with narrow combs | 15.1 | 8.2 |

- **Who gets a wide comb.** A key does after 1,000 checks, and loses it when it makes under a thousandth of all. Counts are halved after every 250,000 checks, or quiet keys would in time fill all 96 places.
  The base's wide comb is made with the first, so a command that checks a few signatures makes none.
- **Four lanes** keep the five limbs of 51 bits, and split each only inside a product. So the curve is still written once. With three equations they gain nothing, and with two they lose.
- **The gate** still times narrow combs, since many producers would get no others.
- **No rule changed.** libsodium still judges each key's first signature and all that a comb does not confirm. The tests and the fuzzer compare every width and both combs with it.

**Cost.** Up to 10 MB more. A wide comb takes about half a millisecond to make.

## One member

`member --in 288 --own 1 --batch-least 512 --batch-most 512 --block-batches 256 --library --warmup 3 --measure 4`, in turn on a quiet machine of 32 cores **without IFMA**. Both also differ in [the reader's changes](one-fast-reader.md). No run had a violation.

| | MB/s in, of 288 | Gbit/s out, of 10 | the node's cores | those that verify | p99, ms |
| --- | --- | --- | --- | --- | --- |
| before | 277 · 276 · 279 | 5.7 · 6.5 · 5.3 | 9.63 · 9.78 · 9.71 | 8.0, which is all they may take | 374 · 341 · 274 |
| after | 288 each | 10.0 each | 6.00 · 6.26 · 6.44 | 3.9 · 4.0 · 4.2 | 63 · 60 · 62 |

The aim of four cores is for a processor with IFMA. We had no quiet one, so it is **not shown**.

## What is left

SHA-256 of the payload, the batch and the block takes 0.6 µs for a batch of 512 bytes, about twice its roofline. A block is parsed again for each subscriber.
