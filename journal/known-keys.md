# Checking signatures against known keys

## The problem

Every node checks the signature of every batch and every block. In a profile of `five-continents`, libsodium was 30% of the nodes' time, and in
`thousand` it was ten cores. The checks themselves cannot go: they are what keeps a stolen node from [inventing payments](valid-batches.md).

But a network has few keys, and each signs thousands of times. A general check spends most of its time doubling a point 253 times, and decoding
the key again. Both can be done once for each key.

## The options

| one check, on an AMD EPYC at about 3 GHz | µs | memory for each key |
| --- | --- | --- |
| libsodium | 44 | |
| libdecaf with a table ([earlier](valid-batches.md#what-it-costs)); its tables are made for secrets, and read whole each time | 35 | |
| **our comb of five teeth** | **14**, and 42 once | 3 kB |
| our comb of ten teeth | not timed alone; a node's CPU fell by 0.4%, which is within the noise | 49 kB |

We found no Debian library that checks in batches, or keeps a key's table for variable-time use. Batches would also change which odd signatures pass.
Compiler options (`-O3`, BMI2, scheduling) gained nothing. Vector multiplication would perhaps halve the rest, on some processors, in code that few could review; we did not build it. [Later we did](eight-at-a-time.md), and it gained far more than that.

Side by side in one run of `five-continents`, a node took 0.318 cores with libsodium and 0.256 with the tables.

## Why we dared to write curve arithmetic

We had turned tables down before, since all members must have one opinion on each signature. Three things answer that.

- **Nothing here is secret.** Signing and key exchange stay with libsodium, so timing does not matter.
- **libsodium stays the judge.** It sees each key's first signature, so no weak key gets a table, and every signature that a table does not confirm.
  A slip in our arithmetic gives a wrong point, which differs from the signature's in 255 bits: it costs time, and refuses nothing.
- **What is left is the rules,** which are three: `s` is below the order, `R` is compared as bytes, and `R` is not of small order. The comb multiplies by the
  exact integer, so keys with a part of small order behave as in libsodium. `known_key_test.cpp` makes each such signature and compares the verdicts.

A bad signature now costs both checks, a third more than before. At most 2,500 keys have a table; the others cost what they did.
