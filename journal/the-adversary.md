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
`sim/planted`, and [the simulator's page](../docs/simulator.md#does-it-find-bugs) says how often it is found.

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

One wrong guess: a block that took 10 s to leave under a liar's tiny intake seemed to show that unsent bytes do not count as demand. They do. The block was so small that the floor was at its least.

## What it costs

COST

The lies are drawn by lot, so an attack that needs several exact values at once is out of reach. A witness that denies an origin's last seconds must lower four numbers consistently.
That is the same as a witness that was rewound, which the storm does play, and [guarantees.md](../docs/guarantees.md#old-and-empty-disks) now says so.
