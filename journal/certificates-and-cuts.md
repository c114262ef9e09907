# Certificates, and one order of all streams

## The problem

A consensus layer on top of Tallyrun got no proof that a batch was held, and no common order. Ledgers that refuse overdrafts therefore
kept different books. Votes give each stream a commit point. This entry is about turning those into something that a user can carry away, check and read.

The times below are from a 32-core machine that was busy with other work. Those within one process are CPU time, as the median of five runs on an in-memory disk without the block cache.

## What a voter signs

| option | a voter's work for a cut of 60, and of 1,000 streams | signatures in a cut of 60 |
| --- | --- | --- |
| each tip by itself | 1.3 ms; 25 ms | 1,200, or 77 kB |
| **the whole list of tips** | **0.03 ms; 0.15 ms** | **20** |
| the root of a Merkle tree of the tips | not built: the same signature, and twice the hashes | 20 |
| BLS, aggregated | not built: every member would need a second kind of key | 1 |

The floor is one signature, 0.02 ms, plus hashing 68 bytes for each stream. A Merkle tree would let one tip be shown without the others. But a node can as well ask for a
certificate of one tip, which with its proof takes 700 bytes among four members. The price of a list is that two cuts cannot be merged into one. So a reader starts from a cursor,
not from the last cut, and a stream in which the new cut is behind simply gives nothing.

The signed bytes are fixed-width fields. Protobuf only carries them, since one value has many encodings there.

## Which keys count

A certificate names its voters by a digest, and the checker looks that up in the roster chain. Judging its signatures by the keys *of that time* would let a thief
use a stolen key for ever, by naming an old configuration. So the newest roster judges: a replaced key counts, and a retired one does not.

That rule would strand a lagging ledger, whose agreed cuts turn false when a signer retires a key. So a node also takes a certificate that an earlier roster accepts,
once its own commit points cover it. The signatures then prove nothing that it does not know.

**A wrong guess.** We first said "needs a newer roster" only for unknown voters. But a new key changes no configuration, so a checker one roster behind called a true
certificate false, and a ledger would have stopped. A certificate now carries its collector's roster version. Nobody signs that, and it changes only which error is given.

Voters who have left can still sign under their old configuration. No offline check can tell that from an old certificate, so the answer names the roster version.

## That a batch lies under a tip

A block's digest already covers each batch's digest in place of its payload. The proof is those very bytes, for each block from the batch's to the tip: about 100 bytes a batch.
A Merkle tree in each block, with skip links between blocks, would make it logarithmic. That changes every stored block, so we did not. `Await` gets a certificate at or just after
the batch's own block, which keeps the usual proof short. `Prove` refuses beyond 256 MiB of stream or 16 MiB of proof. It took 36 ms for 25,000 small batches, and 38 ms for 100 MB.

## The order

We asked how many of 59 others an origin can get ahead of, if each has three blocks in a cut. Fair is 50%. The figures come from 4,000 random draws for each rule, not from nodes.

| order | who grinds, and how | ahead of | other cost |
| --- | --- | --- | --- |
| by origin | nobody needs to | 100%, for member 0 | |
| by each block's hash | the origin tries 1,000 payloads | 100% | |
| shuffled by the cut's hash | the proposer tries 1,000 cuts | 100% | |
| each stream spread evenly over the cut | the origin adds ten times as many blocks | 95% | by batch, it keeps a block of every stream in memory |
| turns, ranked by where each stream starts | the proposer of the cut before picks among three tips of its own stream; of all streams | 76%; 95% | |
| **turns, ranked by the ledgers' seed** | nobody can | **49%** | the ledgers give a height or a beacon |

**A wrong guess.** The first version hashed the start and the seed together, and we took the earlier proposer's influence for small. The draws said 95%, and a seed that can be foreseen
did not remove it. Now the start only stands in when there is no seed. Whatever a node could derive by itself comes from some proposer.

Taking turns in one fixed order has another use: a cursor and the last origin say exactly where a reading stands. So it resumes after any batch, at any member, and the node keeps no state for it.

## What each call costs

The worst gap was the node's check of a cut, which `HoldsCut`, `ReadCut` and `Prove` each make. Nearly all of it was the origins' signatures. The node does not need those, since it compares each tip with a block
that it has verified. These are three alternating runs:

| the node checks a cut of | with the origins' signatures | without |
| --- | --- | --- |
| 60 streams, 20 signers | 1.3, 2.1, 1.3 ms | 0.59, 0.47, 0.56 ms |
| 1,000 streams, 6 signers | 18, 28, 19 ms | 1.5, 1.3, 1.5 ms |

Looking up 1,000 tips then takes 1.4 ms, and reading one small block of each 4.6 ms. Thirty blocks of each take 2.5 µs a block. With 60 streams of one 1 MB block, the look-up takes 7 ms and the reading 15 ms, of which 8
check the cursor: both read a whole block to learn its hash. A store that answered from its index would make such a `ReadCut` three times cheaper.

`tools/time-cuts 1x100 25000x100 100x1000000` times the calls on four real nodes. These are medians of five, in ms of wall time, with a load average above 100:

| a cut of | 4 batches | 100,000 of 100 bytes | 400 of 1 MB |
| --- | --- | --- | --- |
| `Node.cut`; `Node.certify` | 7.9; 8.1 | 7.9; 8.0 | 8.5; 7.6 |
| `Node.holds` | 0.7 | 1.0 | 2.2 |
| `Roster.verify`; `verify_receipt` | 0.5; 0.2 | 0.4; 0.2 | 0.4; 1.0 |
| `read_cut`; a Python subscription to the same batches | 1.7; 1.4 | 714; 880 | 567; 429 |
| `tallyrun cut read`, on the C++ library | 33 | 122 | 320 |
| `tallyrun verify` | 28 | 28 | 27 |

The 8 ms are the node's pause between rounds of signatures, since these calls came back to back. Python's time for small batches goes into its own objects. Making its named tuples without their
constructor afterwards took decoding from 1.7 to 1.0 µs a batch in large blocks, and from 3.7 to 2.7 in blocks of one.

## Python and the roster

| option | why not |
| --- | --- |
| read the roster's TOML, and trust it | an edited file would pass |
| check the chain in Python | a second copy of the governors' rules and of three formats, in which any difference is a hole |
| bind the C++ library | the package would need a compiler, and a build for each architecture |
| **run `tallyrun verify --keys` once, and check certificates in Python** | it needs the command |

Certificates thus have two implementations. That is on purpose: it shows that the `.proto` file is enough to write one. Both must pass the same vectors.
