# A stream with thousands of producers was never trimmed

**Found by** a tester of the core.

**How it showed.** A member had 3,800 producers that left gaps in their numbers. Nothing of its stream was trimmed, it sent without load, and its status named nobody.

**Cause.** Its checkpoint had 8.8 MB. [All unfinished documents together](bug-s3-members-exhaust-memory.md) could have 8 MiB, so each voter dropped it and began again.
And the records `floors` and `states`, which hold the numbers of all streams, were refused above 16 MiB, without a word.

**Fix.** Besides the 8 MiB, there is room for one floor and one proposal of each stream, as large as its producers in the roster can make them. A record may have 1 GiB, which is the worst case of 200,000 producers.
A node that cannot store its floors, for that or any other reason, logs an error. Without `states` it only starts more slowly.

**Tests.** `GreedyHolder.IsNotMistakenFor…`, `….ARecordHoldsTheNumbers…` and `FullDisk.ThatTakesNoFloorSaysSo`.

**Cost.** Some memory: [see below](#what-is-left). An older program takes a record of over 64 MiB for damaged.

## Many holders of one large floor

**Found by** a second reader of the fix.

There was room for one copy of a floor, but a node asks one more holder in each exchange, in case the first is a liar. Once the copies outgrew the room, the longest was dropped, again and again.
That hits a member that has lost its disk, since all the others offer it its own floor. Among twelve members 100 ms apart, with 1,500 producers, it was still `recovering` after 140 s. With the fix it took 28 s.

**Fix.** Where the copies of floors may not all fit, no further holder is asked while one that was drawn by lot fills a window in each exchange.

**Test.** `GreedyHolder.IsNotMistakenForEachOfMany…`.

**Cost.** If the first to offer and the one that is drawn both lie, they can hold such a floor up for an exchange for each 8 kB that it may have. Then the lot is drawn again.

## One liar filled the room of all streams

**Found by** a second reader of the fix.

Ten members had 5,000 idle producers each. One claimed a floor of every stream, and sent zeros. A node with a limit of 256 MB grew from 62 MB past that limit. With the fix it reaches 114 MB.

**Fix.** No holder has room for more than one checkpoint besides the 8 MiB. It loses its shortest documents, so an honest holder of many large floors still gets them across, in turn.

**Test.** `GreedyHolder.CannotKeepALargeFloorOfEveryStreamOpen…`.

## A false floor was held whole

A floor was checked only once it was whole, so each liar could still make a node hold one as large as any stream's may be: 5 kB for each producer of that member, though all were idle.

**Fix.** A checkpoint beyond a stream's share of 8 MiB is pulled twice. The first time it is only skimmed (`src/ledger/skimmer.h`): each producer's numbers are hashed and dropped, and the seal at the end must name them.
From then on there is room for as much as that origin has signed, and a quarter more. No format changes, since the seal's digest was one of digests already.

**Tests.** `LargeFloor.…`. The older tests of large floors now show a true checkpoint first.

**A fault in that fix. Found by** a second reader of it. A true floor with padding passed the skim, stayed too large, and was pulled again without end. Where a member has some 1,600 producers, a liar that was once drawn
so kept out every honest holder of that stream's floors. A holder's turn now ends after the second pull: `LargeFloor.ThatIsPadded…`.

**Cost.** After a start, the first large floor or proposal of a stream takes twice as long, and so does one that has grown by over a quarter. Large is over 70 kB among sixty, and over 7 kB among a thousand.
Among the twelve members above, in one run each, all had trimmed after 239 s in place of 112, and the wiped one had its floor after 56 s in place of 30. The liar among ten now takes a node to 79 MB.

## True numbers took many times their size

A state kept a producer's runs as pairs of 64 bits, in a vector that doubled at the 257th: 8 kB, where the encoding has half of one. And each copy of a checkpoint, as a floor, a snapshot or a job's argument, had its own bytes.

**Fix.** A state keeps all runs but the highest encoded, and copies of a checkpoint share theirs. No format changes.

**Test.** `SavedNumbers.OfAProducerThatLeavesGapsTakeLittleMemory…`.

**Cost.** A number that does not follow the producer's highest has up to 256 runs decoded and encoded again.

## True numbers lay outside the limit

They are in a stream's state and in its floors, and a hostile origin could sign as many as its own producers could have.
To refuse them would stop a valid stream. They would have to be kept on the disk, where every block's check would look them up. That was not built.

No cheaper way than [a budget](#a-budget-of-gaps) closes it:

| option | |
| --- | --- |
| Encode them more tightly | 256 runs are any 512 of 2^64 numbers, so no encoding takes under 3.6 kB for the worst producer. |
| Forget more where memory is short | Each block names the digest of all its stream's numbers, so every member must keep the same. |
| Limit the producers in a roster | With the several copies that a node holds, the least limit has room for a few thousand at worst. Rosters in force may have more, and revoked producers stay in them. |
| Keep only the state on the disk | The records `floors` and `states` hold all streams' numbers, and are read and written whole. So the disk format must change too. |

No call of the API adds a producer. That takes the governors, so they can bound it.

## A budget of gaps

Built in 0.6.0, under feature level 4. Charging the numbers to the limit only shrinks the queues, and bounds nothing. So a stream has a budget that every member applies alike.

1. The roster says how many gaps all producers of one member may have together. By default the members share 2^18, but each has at least 512.
2. An origin whose block would pass that says in the block how many runs each producer keeps: the most that fit. A producer with few gaps loses none.
3. A block that leaves more is not valid. So a checkpoint has a bound too, and a larger one is refused before it is fetched.

The first design had every member drop runs by the roster's rule, with no change of the block. But a node also goes through blocks long after it has checked them, and perhaps with an older roster, as after a lost disk.
An origin that did so would sign a wrong digest next, and stop its own stream. With one byte in the block, the numbers follow from the blocks alone. A block within the budget is as it was.

**Sizes,** counted and not measured. A gap takes at most 20 bytes, usually two, and a node holds about twelve copies of a stream's numbers besides the noted checkpoints, which have their own bound.
With 5,000 producers among sixty members, one checkpoint could have 25.7 MB, and now 0.28 MB. The gaps of a hostile third take some 20 MB in all, up to 512 members.

**Tests.** `GapBudget.…`, `Validity.GapsThatWereLeft…` and `LargeFloor.BeyondTheBudget…`.

**Cost.** Among sixty, where more than sixteen producers of one member each leave 256 gaps, their late batches are `overtaken` sooner, and their orphans set aside sooner. The governors can raise the budget.

## Producers count against the limit

Each producer still has its highest run, and its entry in the roster. We had counted 0.8 kB. A lone real node with 35,000 producers, each of which saved three batches, took more:

| resident, in MB | one producer | 35,000 | for each |
| --- | --- | --- | --- |
| at the start | 34 | 70 | 1.0 kB |
| after the batches | 34 | 88 | 1.5 kB |
| while it read its roster file again | 35 | 130 | 2.7 kB |

| option | why not |
| --- | --- |
| A most for the producers of a roster | Revoked ones stay, so a network would reach it for good. And it would have to fit the least limit. |
| A voter does not vote for a roster that it cannot hold | A lock binds it all the same, and members that do not vote have no say. |
| Go on beyond the limit, with an alarm | The kernel then ends the node, and says nothing of why. |

**Fix.** A producer is charged 3 kB, and an entry of the roster log by its signatures (`node/roster_memory.h`). The default limit grows by that. A limit that is set gives it from the queues, down to 32 MB.
Beyond that a node refuses to start, to reload or to apply the roster, and names the limit that it needs. If the others commit it, the node stops in good order with the same words.

**Tests.** `ManyProducers.…` and `Budget.TakesARostersMemory…`.

**Cost.** The least limit holds 12,000 producers, busy or not. Members that set a low limit stop together if the governors pass it, and apply the roster at a node that has more.

## What is left

Below feature level 4, the gaps have no budget, and are not charged.
A member that is hostile when the level rises can go on naming an older roster, and keep the old bound for the producers that it had then.
