# An adversary that finds its own lies

## The problem

The fault simulator had passed hundreds of thousands of seeds when five short scripts showed that one member, with only its own key, could pay
twice unnoticed, erase its stream, stop all saving, and spoil another's stream. Its hostile member had seven vices, each written by hand for an attack
that we had already thought of. It overstated its links but never understated them, and it never made a checkpoint. Adding five more vices would
have found those five attacks, and none of the next.

## How to reach every field

Only the last was built.

- **Flip bits in the datagram.** The old adversary did, and still does. It rarely makes a chosen number zero, never twice in a row, and never under a good signature.
- **Have the decoders report where their fields lie.** That follows the codec by itself, but puts a hook into the hottest loop of the product.
- **Decode, walk the struct by reflection, and encode again.** Boost.PFR lists the fields of any plain struct. It costs the product nothing, the result is
  usually well formed, and a document can be signed again on the way.

While it was being written, five kinds of message and several fields were added to the protocol, and the roster was rebuilt. The mutator had to learn of
maps, sets and shared pointers, and of none of those fields. The forger did need changes, because it must know what makes a document plausible.

A lie that is drawn anew for each message is mostly noise: the next heartbeat corrects it. So a hash of the victim and of the field's path decides whether a
field is false, and how. The same lie is then told for as long as the vice lasts, and no list of fields exists anywhere.

## What the oracle lacked

Waiting 120 s for progress is nearly blind to attacks that only slow things down. On the old code, which let one heartbeat stop all saving, it failed one seed
of 1,000: a seed's load is so small that 100 bytes a second often carry it. Two rules look more closely.

- *An origin keeps a tenth* compares the origin's allowance with the honest links. Its first form ignored demand, and failed 11 of 2,000 hostile seeds on code
  that was right, since the floor is a tenth of what origins *would* carry. Its second form took the demand at each instant, and then missed the planted bug in 1,000 seeds,
  since starved clients give up now and then. It now takes the mean.
- *What has arrived is kept* needs no knowledge of how memory is shared, or repairs are matched to requests. Whether honest bytes are spoiled or crowded out,
  the victim asks again for what it was already sent, and that shows on the wire.

## On the old code

At `c2a3ccd`, 129 of the seeds 1 to 2,000 failed:

| attack | rule | seeds |
| --- | --- | --- |
| a checkpoint erases a stream | a liar erases nothing, no early trim | 105 |
| unasked repairs, an endless block | what has arrived is kept | 10 |
| a false intake | an origin keeps a tenth | 7 |
| a checkpoint hides a fork | no fork is hidden | 1, once the first row's rules were switched off |
| probably jumps to forged checkpoints; not traced | no forgery, an error is true | 4 |
| faults of the simulator itself | | 3 |

Just before blocks were judged for validity, 22 of 1,000 seeds showed a batch that no producer had signed, or a repeated number. Each of these bugs is now a patch in
`sim/planted`, and [the simulator's page](../sim/README.md#does-it-find-bugs) says how often it is found.

## On the mended code

- **An endless block still took all the memory, if it was the only unfinished one.** An equal share was the memory divided by the unfinished streams, and the
  newcomer was not yet among them. The scripted test of that fix passed.
- **Refusals ground a gap to dust.** A refusal split gaps at its bounds, even if nobody had asked, and gave the bytes back to the pacer. The victim sent 85,000 requests a second.
- **The fix for that starved a narrow downlink.** Each tiny request now cost a datagram, and tiny requests go first. Three crumbs that nobody had used up the budget,
  in 2 of 20 runs of a scripted test. Such gaps now wait their turn, and 20 of 20 pass.
- **A start named the wrong member.** With one member away and a liar announcing a roster, status blamed only the absent one, so the operator could not know whom to waive.
- **A first hop numbered 2^60 made the relay send a malformed receipt.**
- **Liars can become all the hubs. This is not mended.** Above 96 members, hubs are chosen by the uplinks that members report. Two liars among seven were a member's only neighbours, and
  kept an honest stream from it for as long as they liked. Some hubs would have to be chosen by lot, and members would have to use those too.

Then 72,000 seeds were run with at least four members and a forced conspiracy, and 19 failed. Seven were faults of the oracle, which still expected things of a liar's
own node and copies, or of a damaged disk.

- **The floor sank to a trickle and stayed there** (5 seeds). A liar reported no intake but a large reserve, so it was not absent. Refused clients backed off, which lowered the load, and so
  the floor. It is now at least a hundredth of the links.
- **A liar's word alone moved a node whose disk was whole** (6 seeds). The liar made the others doubt their disks when they started, so none could say that nothing was trimmed. A node that knows
  of no loss now needs a weak quorum, from four members up. **If that node was misled too, it still jumps**, and may drop what its consumers have not read. Doubting one's replicas should take more than one member's word.
- One stall of an honest stream at one member was not traced. It did not recur after these changes, which proves nothing.

An ordinary seed then showed that a hostile origin can have each honest member trim at another checkpoint. Its friends were then the largest group, and a wiped node followed them.
The largest group now counts only if few members have trimmed at all.

One wrong guess: a block that took 10 s to leave under a liar's tiny intake seemed to show that unsent bytes do not count as demand. They do. The block was so small that the floor was at its least.

## What it costs

A seed took 0.077 s of a core on an idle machine, with one seed in 25 drawing 10 to 16 members. Seeds with a forced conspiracy took 0.14 to 0.19 s.
The planted absence of a floor is found by only 2 of 2,000 seeds, since it needs one field to be zero and a load that is large enough to show it.

The lies are drawn by lot, so an attack that needs several exact values at once is out of reach. A witness that denies an origin's last seconds must lower four numbers consistently.
That is the same as a witness that was rewound, which the storm does play, and [guarantees.md](../docs/limits.md#old-and-empty-disks) now says so.
