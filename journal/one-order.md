# One order of all streams

**Nodes run it from feature level 4 on.** The rule's safety is *modelled* among up to five members, and the fault simulator plays it. The figures under "The options" are *estimates*; those under "In a node" are measured.

## The problem

A ledger can refuse an overdraft alike everywhere only if all members apply all streams in one order. Today they need a consensus of their own to agree on [cuts](../docs/certificates.md#cuts).
We want numbered cuts from a layer above committed streams, which a network may leave off. In `five-continents` the targets are:

- from saved to ordered at the last member, a p99 of 1.2 s at half load and 1.8 s when saturated;
- a cost of at most two points of share;
- a pause of at most 3 s when a leader dies, or a region.

A committed stream cannot tell two stories. So if the voters write their votes into their streams, the order can be a pure function of those, and needs no hard state of its own.

## The options

We began with Bullshark. Its leader's block, in every second round, is decided once a third of the next round name it. Shoal has a leader in each round.
Both move in lock step, so a batch waits for the next leader, besides three commits: its own, the leader's and the votes'. A commit has a p99 of 395 ms at half load, so there is no time to wait.

Estimated by `model/order_estimate.py`: the p99 in ms, with seeds 1 and 2. The *echo* is [explained below](#a-commit-that-only-some-can-see), and each rule over streams needs it, or something like it.

| rule | half load | saturated | without the echo, seed 1 | points of share |
| --- | --- | --- | --- | --- |
| Bullshark | **1,635 · 1,635** | **1,951 · 1,950** | 1,313; 1,625 | under 0.7 |
| a leader in each round, as in Shoal | **1,295 · 1,295** | 1,567 · 1,555 | 1,079; 1,376 | under 0.7 |
| **a slot every 100 ms, in terms (chosen)** | 1,026 · 1,029 | 1,270 · 1,261 | 925; 1,163 | 0.8 |
| the same, all sixty propose, and not the central twenty | 1,080 · 1,083 | 1,320 · 1,299 | | 0.8 |
| the same, no word waits for a batch | 972 · 975 | 1,227 · 1,219 | | **2.3** |
| the same, a slot every 200 ms | 1,114 · 1,114 | 1,332 · 1,338 | | 0.4 |
| three direct messages after the commit, beside the streams | 779 · 778 | 876 · 866 | | not estimated |

Bold figures miss a target. The chosen rule pauses for 1.6 s at half load and 1.8 s when saturated if a proposer dies, and for 2.1 s if Europe does (p99, if the next opener lives).

- **The last row is the floor** for Mysticeti, which decides on blocks that nobody has certified, in three message delays. It is a second consensus, with votes to sync, equivocation, and lost disks to recover. [Custody](../docs/custody.md#catching-up) shows what that costs to get right.
- **Sailfish** saves most of a commit by counting votes before their broadcast ends. Here an origin that loses its disk may go on without such a vote, and the model then finds two orders.
- **Deciding each slot by itself,** as Mysticeti does, would skip a dead proposer without a pause. But if a quorum of 40 takes a slot, and 20 within a later cut suffice to recover it, skipping it needs 41. With twenty away, or two voters of three, nothing could be skipped directly.
- **One lasting leader** is the chosen rule with a rota of one. It could favour its own batches for as long as it liked.

We read only excerpts, mostly the abstracts, of [Bullshark](https://ar5iv.labs.arxiv.org/html/2209.05633), [Shoal](https://ar5iv.labs.arxiv.org/html/2306.03058) and [Mysticeti](https://bohrium.dp.tech/paper/arxiv/2310.14821),
and of explanations of [Bullshark](https://scalaris-website-dev.vercel.app/docs/overview/the-bullshark-protocol), [Mysticeti's slots](https://scalaris.gitbook.io/scalaris/overview/mysticeti-enhanced-consensus-protocol-for-scalaris/consensus-protocol) and [Sailfish](https://decentralizedthoughts.github.io/2024-05-23-sailfish/). The rows are our reading of their shapes on our commits, and say nothing of those systems' own speed.

**How far to trust the figures.** The script takes the scenario's round trips, and fits one wait to the [measured](../docs/benchmarks.md) p99 of commits. Its saturated median is then 333 ms, where the simulator had 351.
It draws each block's wait independently, and real bad spells hit all three commits. Three p99s, the echo and the timers add up to about 1.5 s at half load. So 170 ms of room is little, and the flow simulator must confirm it first.

**The bytes are arithmetic.** Each member receives 13.8 MB/s at the optimum. A block without batches costs it about 500 bytes: 200 of its own, and sixty votes of five. A word in a block that is sent anyway costs ten.
A saturated stream has [twelve blocks a second](carrying-votes.md). If they come at random, 30% of the 600 words a second find none within 100 ms. With proposals and echoes that makes 106 kB/s. Lock step has under three rounds a second.
**A lightly loaded network stores up to 15 GB a day more at each node,** since every word then needs a block. Slots of 200 ms halve that.

## The rule

It is Bullshark's rule for the first slot of a term. The other slots follow without waiting, as in Multi-Paxos. Of v voters with a quorum of q, v − q + 1 decide: 21 of 60.

A **term** is a [generation](../src/quorum/handover.h) of the voters and a number. It has up to 8,192 **slots**. Terms and slots are compared in that order. Slot 0 is the **opening**, and its proposer is the generation's voter whose seat is the number modulo v.
A block may carry one word and one proposal:

    word     = term slots          it has left all earlier terms, and accepts so many slots of this one
    proposal = term slot heights?  a height for each stream; without them it passes
    opening  = a proposal for slot 0, with a parent slot and a rota

The function reads only committed blocks and committed rosters:

1. **Only what rises counts.** A word counts if it is above every earlier word of its stream, and so does a proposal among proposals. So a stream's state at any height is three values: the term that it has *entered*, the last slot that it has *accepted*, and the last that it has *proposed*.
2. **An opening is valid** if all of this holds:
   - It is its stream's first proposal for that slot or a later one, and lies beyond its own heights.
   - Its parent is a valid slot of an earlier term, or none. Its heights are at least the parent's cut.
   - Within its heights, a quorum has entered its term or a later one, and has accepted nothing above the parent. It takes such a quorum in each generation from the parent's to its own. A stream that the roster ends within those heights has entered every term.
   - Its rota names at least a weak quorum of its voters. They propose the other slots in turn.
3. **Another slot is valid** once the one before is, and its proposer has proposed for it or a later one. The first such proposal gives the slot its heights. It gives none if it is for a later slot, or lies within the cut before.
4. **A slot's cut** has, for each stream, the greater of its height and that of the cut before. A node judges a slot only once it knows those heights to be committed. Until then it waits.
5. **A valid slot is decided** once v − q + 1 of its voters have accepted it, or a later slot of its term. So is all that leads to it.
6. The decided cuts that add a batch, or a voter's request for a cut, are **numbered** from 1. Each has a digest, of the one before and of both cuts' counts of batches.

A decision and a later opening share a voter. Its acceptance comes before its leaving in its stream, or else does not count. So the parent is no lower than the decided slot, and by induction leads to it.
That voter need not be honest. **Agreement holds whenever commits do, whatever the voters write.**

### What an honest voter does

Only progress depends on this, and the numbers are first guesses, for a largest round trip of 300 ms.

| | |
| --- | --- |
| propose | Slot k is due k × 100 ms after the node saw the opening. It names all that it knows to be committed, in a block at once. |
| echo | It tells the voters directly, with its votes, the last slot that it finds valid. It goes on echoing a term that it has left. |
| accept | Once a quorum has echoed a slot that adds a batch, or an opening. The word waits up to 100 ms for a block with batches. |
| leave | When a batch is unordered, and no slot has come for three round trips, or the batch has waited for ten. These double with each term that fails. Also when v − q + 1 have left, the voters change, the slots run out, or nothing has come for ten seconds. |
| choose a term | The next whose opener it has heard lately. It waits for that opener only once a quorum has entered, and a batch is unordered. So an idle network writes nothing. |
| open | With a parent that rule 2 allows and a quorum has echoed, since another may be valid only in its own sight. It asks for echoes that it lacks. Its rota is the first third of the voters by id, without those that are silent, have lately stalled a term, or have not entered this one. |

## What the model found

[`order.pml`](../model/order.pml) has three terms and five slots. Eight sound cases hold. Between them they have all voters lying, lost words that return, a majority for a quorum, and two changes of voters. All fourteen planted bugs are found.
Each of these gives two orders:

| the tempting reading | it takes |
| --- | --- |
| Count a word that is saved, but not committed | one lost disk |
| Count an acceptance that comes after its voter has left | one liar, or one orphan that returns |
| A third decides, whatever the quorum | a quorum of three among five |
| Accepting a later term accepts the earlier slots too | nothing |
| The last proposal for a slot counts | a proposer that repeats itself |
| The new voters alone open their term; or they and the parent's | one change of voters; two |
| A removed voter counts as having left, and its words are dropped | one removal |

So does one voter less in either threshold, or a parent that nobody checks. The model showed no flaw in the rule itself: it confirms the argument above, and the next one.
It leaves out heights, passes, the rota, timers, checkpoints, and progress but for one dead end. It tries forks only with two terms, and not together with changes of voters or lost disks.

### A commit that only some can see

**We had assumed that what one honest node sees committed, all come to see. That is false.** A hostile origin gives 39 honest voters one block and 20 another, and sends its own vote to only a few.
Those commit. The rest never can, since votes are MACs that nobody can pass on, and fewer than a weak quorum say that it is committed. We read this from the rules of `src/quorum`, and [a test has since shown it](bug-withheld-vote.md).

If those few accept a slot that names the block, nobody else can judge that slot, or open a term that covers their words. Among four, one liar thus stops the order for good, in four states of the model.
After a quorum's echoes, a weak quorum of honest voters knows the slot's heights, and their word commits those anywhere. A weak quorum's echoes are too few. The echo costs 100 ms.
Letting a whole quorum decide might do in its place. But an opening would then need each voter's acceptances term by term, which a liar can multiply without bound. We did not model that.

Such a victim also stalls each slot that it proposes. That is mended only for blocks without batches: see [what is open](#what-is-open).

## What building it changed

`src/order` has no I/O. Its tests give the rule a thousand random stories in which every voter writes what it likes. A slow version of the rule, which shares no code with it, finds all decisions of a story on one chain.
The real one gives that chain in any interleaving of streams and rosters, and goes on along it from any cut. We planted ten bugs in the rule and the voter, by hand, and a test failed for each.
The voters are tested over commits that take 300 to 480 ms at random. That is a stand-in, and no measurement of a network.

| the design said | now | why |
| --- | --- | --- |
| Every 128th cut is a checkpoint. | The rule can begin at any cut. | A network with few batches would hardly ever trim. |
| An opener asks for echoes of its parent. | It takes the lowest parent that a quorum allows. A voter echoes only its last valid slot. | One message less. If a liar still misleads the opener, that term times out, and at most a third of the openers can be misled. |
| A term's opener need only have been heard. | It must not have stalled a term lately, either. | In a test, a proposer that named heights which never commit also opened the next term. One batch waited 5.0 s. |
| A voter that has left a term is done with it. | It goes on proposing until v − q + 1 have left. | One voter's timeout would stall all. This is argued. |
| Timeouts double with each term that fails. | They also halve after each ten seconds that go well. | If one decision reset them, a network with slow disks would fail every other term. This is argued. |

A reader that begins at a cut may decide later than one that has read everything, since a cut keeps only a stream's last acceptance. It never decides otherwise.

## In a node

The first version ran `five-continents` on sixty real nodes: seed 2, 8 s of warm-up and 10 s scored, twice each in turn, on a quiet machine. That was commit aaf86bc2, applied to 8150deb5. All sites read equal orders.

| | share | from saved to read at the last member: p50; p99, ms | target |
| --- | --- | --- | --- |
| saturated, without the order | 0.925 · 0.927 | 425 · 431; 520 · 533 | |
| saturated | 0.915 · 0.926 | 1,359 · 1,372; 1,564 · 1,569 | 1,800, for two points of share |
| half load | | 970 · 950; 1,096 · 1,085 | 1,200 |

The estimates above were 60 and 300 ms too low. [Later runs](figures-of-0.6.0.md#an-upgrade-and-the-order-among-sixty) were quicker, but [were too slow without a region](order-without-a-region.md).

| the design said | now | why |
| --- | --- | --- |
| A cut is heights. | Readers get counts of batches. | Blocks without batches may then be trimmed under a ledger's position, and a cut is a cursor for `Commit`. |
| A weak quorum signs checkpoints. | It gives one digest for a recent page of cuts. Earlier pages are proven by the next. | No signature is needed between members. |
| The first decided cut is number 0. | The roster names where each stream's order begins. | The rule would otherwise read streams that are trimmed. |
| Echoes ride with the votes. | They are one-off messages. | It was quicker to build. Their cost is not measured. |
| The rota goes by distance. | It goes by id. | No node knows others' distances. The estimate gives it 55 ms. The shipped scenarios list their central sites first. |

Ledgers that read streams see nothing, since an entry is no batch. A reserved producer would leave gaps in every ledger's sequences, and return as an orphan. A second stream for each voter would double the votes and the starts.

### A floor at a block without batches

A voter that saves nothing writes up to ten blocks a second, and no floor could stand at any. A floor must say which block holds the last batch, since a reader's position names that by its hash.

| option | why not |
| --- | --- |
| Let such a voter save an empty batch now and then. | Ledgers would see it. |
| Check a reader at the floor by the tip's mark alone. | A hostile origin finds two blocks with one mark in 2^32 tries. A removal's boundary needs the whole hash too. |
| Put the hash into each such block, as the design said. | It costs 32 bytes, and a checkpoint has only the block's seal, which would not prove it. |
| **Fold the hash into the digest of the numbers, which the seal has (chosen).** | It costs no byte in a block, and 32 in a checkpoint. |

The mark alone is still used for as long as a copy's trim lags more than one floor behind.

### What reading and the fault simulator found

Three in ten of the seeds 1 to 2,000 played the order, by dice of their own. Five of those 600 stalled, so more stalls are likely. No two ledgers read different cuts within the bound. What went wrong was progress, and what we found by reading:

| | found by | now |
| --- | --- | --- |
| A reader took a cut's batches from the node's copy, committed or not. After the voters' cut, that could be an orphan. | reading | It reads only what has committed there. |
| No digest covered the counts with which a fetched page begins, so a liar could make a node repeat batches. | reading | A cut's digest covers the counts before it. |
| A page of 66 kB could take 500 MB to parse. | reading | One that goes on once it is full is refused. |
| A liar could write entries before the order began, which the release before cannot parse. | reading | Such a block must name a roster that has the order. |
| The order never began if its first blocks were trimmed while the governors signed. | reading | A node refuses that proposal, and holds its watermarks once it has taken one. |
| When the governors moved a stream's end, nodes could count different entries. | reading | Only entries up to the least end that the stream has had count. |
| A liar's entries were kept for ever in an idle network, and so were a closed stream's last blocks. | the design | Voters write a request for a cut, which counts like a batch. When they ask is their own affair, so it needs no agreement. |
| Beside a forked voter, term after term stalled, with ever longer timeouts. | seed 369 | A voter that has not entered a term opens no next one, and its empty blocks are not named. We did not tell apart which of the two helped. |
| Two of three voters each took the other for a staller, and passed each other's terms. | seed 1462 | After two failures nobody is shunned as an opener. |
| A copy waited for the order before it went on from the governors' floor, and the order for that copy. | seeds 717 and 1775 | The order holds back nothing that they have given up. |
| Too few voters kept their cuts, and the order and all trimming stopped for good. | 3 of the first 80 seeds, and the audit | `roster resume-order` |

A seed still plays it only with `--ordered`. Of 0.6.0's first 500 or so seeds with `--ordered`, five failed. Two of those broke rules of trimming and syncing, and are not traced.

| | found by | now |
| --- | --- | --- |
| A node that held nothing of a forked stream kept that nothing as evidence. It never went on from the floor, and its ledger waited for ever. | seeds 96, 262 and 439 | An empty copy is no evidence. |
| Two liars and three lost disks among seven forgot commits that a slot had named, and the stream had forked. | seed 931 | That is beyond the bound. The oracle demands that the governors' resumption ends it. |
| A node that saw more of a forked stream committed than the others stalled the terms that it opened. | the known issues | It names nothing of that stream until a quorum says that it has committed as much. |
| The simulated governors resumed an order of which only a forked stream waited, and did not resume one that had lost only empty blocks. | seeds 1455 and 717, of 600 | A node offers no resumption in the first case. The governors act in the second. |
| A node never fetched the last block of a voter whose disk was full, though a slot named it. | seed 1180 | Not traced. |

A later build passed the seeds 1 to 2,000 with three in ten ordered. But each change of timing draws them anew, and about one in 300 has failed so far.

**Lost cuts.** Streams heal from one copy, but a node took a cut only from a weak quorum.

| option | |
| --- | --- |
| Trust the one holder, if all other members say that they have lost theirs. | A liar could then invent the order, if the governors replace the honest voters before a newcomer has fetched a cut. |
| Put the cut into the floors. | It changes what is signed, and so needs a feature level. |
| **Voters write their page's digest into their streams (chosen).** | It takes 36 bytes every 32 cuts, and a block when the order rests. 0.6.0 skips the tag. The holder also says where the entries are, so nobody searches a stream. |

**Resuming.** The roster carries a page with the last cut and one more, and begins a new generation, so that no earlier word counts. Numbers and digests go on, and so do the ledgers.
Beginning again with new numbers would have needed no page, but every ledger would then need a snapshot. A node that has a later cut stops, and replaces nothing.

### What is open

- **Full disks** were open here, and are [mended](bug-b187-order-without-room.md).
- **A stable cut holds back no trimming,** since voters of 0.6.0 write no checkpoints. So it helps only if the retention outlasts its lag of some seconds, and a weak quorum of the voters runs 0.7.0.
- **A forked stream's last batches may be committed at only a few nodes.** They are then in no cut until the governors close the stream.
- **A stream that the governors shorten** below a decided cut keeps that cut's readers waiting at the nodes that lack those batches. If it loses words by which some node has decided a cut, that node [may have to stop](bug-b161-shortened-voter.md#what-is-left).
- A liar can keep the delay just under the timeouts, and costs a pause whenever a hostile opener lists it.
- A lightly loaded network stores up to 15 GB a day more at each node, by arithmetic.
