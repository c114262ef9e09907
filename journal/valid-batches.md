# A stolen node must not invent payments

## The problem

Only the origin checked its producers' signatures and numbers. Every other member checked the origin's signature and nothing more. So
whoever had a node's key could put any payload into its stream, or save a genuine payment twice, and every ledger applied it. A careful
ledger could have checked the signatures, but not the numbers of batches that it had never read, and neither of our clients did.

Two things make this harder than adding a check. Members must reach the same verdict, although they hold different rosters and
different parts of the stream. And an honest origin must never save what the others refuse, since that would strand a batch with a receipt.

## Mark the batch, or stop the stream

| | marking single batches | stopping at the block |
| --- | --- | --- |
| a reader that knows nothing of marks | takes the payload for good, unless it is hidden, and then sees a gap | never sees it |
| `Fetch`, repairs, mending, `verify` | each needs the verdict, so it must be stored or worked out again | unchanged: what is stored is valid |
| the offender's genuine batches | go on | wait |

We stop the stream, and built only that. An honest node never signs such a block, so its stream has no claim to go on. The block is dropped and fetched again
now and then, and nothing about it is stored. A halt for good would be simpler, but an origin could then give one member an invalid block and the others a valid
one, and leave that member behind for ever.

## Which roster

Each block names a version, which never falls. A producer stays in the roster for ever, with the versions in which it was added and revoked, so any later
roster gives the same verdict. Naming the origin's present version would make every change of the roster stall every stream until the roster has
spread. So an origin names the last version that changed *its own* producers.

## What "repeated" means

The origin knew every gap among its latest 131,072 batches, and 32 runs of numbers before those. That depends on its memory and on when it last started,
so it cannot be a rule for everybody. The rule must be what a checkpoint carries, because a wiped member knows nothing else.

Our first plan was to apply the 32 runs everywhere. But under overload [most numbers are gaps](retries-with-gaps.md), so a batch that is refused and sent again
would nearly always have been too old. A window as large as the origin's would make each checkpoint some 260 kB, at two bytes a run. We took 256 runs, with which the checkpoint of
one producer usually still fits in one datagram; that is reasoned and not tuned. For what falls below them there is a new answer, `ABORTED`: the origin
still knows that the number was never saved, and now also that it never can be. The clients sign such a batch again under a new number.

A checkpoint's numbers were the origin's word alone. It could have left one out, and a member that began there would have taken the repeat that all others refused.
Replicas could check them by reading everything a second time before it is trimmed. Instead each block states a digest of the numbers, which every member
checks as it goes, and which the block's hash covers. With the version that adds 33 bytes to a block.

## A restart

A replica needs the numbers at the end of each stream, and from the checkpoint that can be a day of traffic. Copies of the numbers inside the stream would have needed
no record, but make a block's size depend on the number of producers. So each node stores its own snapshot every second or two under load, and reads on from there.

At first, blocks that arrived during that reading waited in memory. The fault simulator stalled on that (seed 669, before it landed): the reading was held up by damage, and neither the mending nor
another stream made progress. We take it that the waiting blocks held the memory that those needed. Now a stream is not gathered until its numbers are known.

## What it costs

Thread CPU time on the development machine, the median of seven rounds, with other work running:

| | µs | where |
| --- | --- | --- |
| a producer's signature, libsodium | 41.9 a batch | the workers, in parallel |
| the same with OpenSSL 3.0 | 96.5 | not used |
| with libdecaf | 47.4 | not used |
| with libdecaf and a table for each key (the arithmetic only) | 35.4 | not used |
| noting a number | 0.01 to 0.04 a batch | the engine's thread |
| the numbers' digest: no gaps, 256 runs | 0.3, 1.7 a block | the engine's thread |

Payloads were hashed already. The tables would save a sixth, for another library and a second opinion on which odd signatures are good, where all members must have one.
None of these libraries verifies signatures in batches. [Later](known-keys.md) tables of our own saved two thirds.

So a node spends one core on every 24,000 batches a second in the whole network. With batches of 1 MB that is nothing, and with 1 kB it is the limit of the node. The
multicast shares out bytes, and not signatures: a member that fills its share with tiny batches makes every node slow. That was not solved [until later](host-backpressure.md#tiny-batches-4573e67).

**In the lab** it hurts, because sixty nodes share one machine. `tallyrun-lab run scenarios/five-continents.toml --warmup 15 --measure 20`, at b66948d, in turn
with a build that skips only the producers' signatures. Other work was running, and the 32 cores were full, so compare the pairs and not the levels.

| signatures | cores of the busiest node | goodput, of the optimum | p99, ms |
| --- | --- | --- | --- |
| checked | 0.388, 0.383, 0.387 | 0.746, 0.862, 0.832 | 2,680, 1,043, 1,467 |
| skipped | 0.363, 0.350, 0.356 | 0.847, 0.930, 0.898 | 641, 661, 794 |

No run had a violation. A thousand batches a second at sixty nodes are 2.5 cores, which that machine did not have to spare. On a member's own machine they are 0.04.
