# The fault simulator, and what it found

## The problem

The promises must hold under faults that come in any order and at any instant. A scripted test checks an order that
somebody thought of. But the design also allows some losses, so a checker that only compares what went in with what came out
either fails on those or excuses everything after a wiped disk.

## The choice

The oracle watches the disks. It recognises blocks in the writes, notes the syncs, and compares bytes, so it knows at each
instant who holds what. "Was this loss allowed?" is then a question about copies, and needs nothing from the code under
test. Asking the stores would have been less code, and blind to the stores' own mistakes.

Each seed has its own process, so an assertion or an endless loop costs one seed. The linker routes Ed25519 through a cache of the
signatures that the process has made, so the product needs no hook. A seed takes about 0.09 s.

## Bugs

On its first 2,000 seeds 99 failed. Most of those were the first bug here, or the oracle's own mistakes.

| what went wrong | cause | fix |
| --- | --- | --- |
| After a wipe or a rewind of a third of a second, a ledger resumed from an older cursor, or none, and saw duplicates. Trimming passed it. | A commit was confirmed when one disk had it, before any peer could notice its loss. | It is confirmed once a majority would notice. |
| A member that altered what it served stopped a stream for good, and was never named. | After a rejection each part of the block was asked of a random holder, so a long block nearly always had a part from the liar. | A disputed block comes from one holder, and only parts that were asked for count. A liar that is caught is not asked again. |
| A flood of requests kept an origin from sending at all. | Every refusal was sent, and control frames go ahead of data. | A member's requests are rationed to a tenth of the uplink; the rest are dropped and counted. |
| A flood of requests more than doubled a small node's memory. | A request of up to a megabyte was read whole, whatever the limit. | Only a part is served. |
| An origin with a log that nobody could mend received no other stream. | Its own stream always went first; requests that were refused still counted against the holder; each attempt fetched again all but the missing end. | No priority once it is in vain, refusals are refunded, and mending begins with a small step. |
| With one hub between all members and 13% loss, nothing was repaired. | The heartbeats that the hub carried took all that it believed its uplink to be, and a busy answer was followed at once by the same request. | Control takes at most half of the rate from data. A holder that keeps refusing is left alone for a while. |
| Under 15% random loss, a member caught up at 20 kB/s on a link of 20 Mbit/s. | Clocks that drift apart passed for a standing queue, which never drained, and five lost datagrams for a policer. | A one-way queue is bounded by the round trip's, and a policer takes 25 losses. |
| The multicast passed its memory limit by more than a block. | Sending, gathering and mending each took a block on top. | They share one allowance, and a saved block waits for its room. |
| One false serial number silenced a member until it restarted. | Every later heartbeat looked old. | The receiver says which serial it awaits, and the author skips past it. (Accepting a lower one, the first fix, let a delayed note count as new.) |
| A member that had lost its replicas never got one stream back. | A late note from before the origin had settled closed the fence again. | A settled fence stays open. |
| On narrow links with large datagrams, an origin sent one piece for ever and nothing else. | The piece timed out at each relay in turn, and rerouted pieces go first. | After four relays the origin sends it itself. |
| After a member was dismissed, a node with little memory received nothing more. | The multicast went on gathering that stream, into blocks that nobody took. | The stream is suspended. |
| After a waiver, a healthy disk was reported as failed. | A checkpoint that came late made the origin jump within a log that it was writing. | A settled log never jumps. |
| A relay that claimed a thousand times its uplink was avoided, but named only by luck. | The audit counted only chunks that receivers missed, and this relay handed them back first. | Handing back for long is counted too. |

No story reproduces the hub or the circling piece: two attempts passed on the old code too, and were removed. Those fixes
were checked on the failing seeds instead (711, 12903 and 15999 at commit e9fc88c, with only the two fixes applied). Each run is
the same as before for its first eight seconds or more, and then passes. Tests of the single parts came later, and fail
without the fixes: `src/multicast/uplink_test.cpp` and `dispatcher_test.cpp`.

Reading the store to explain one seed showed another: a refused append on a full disk was cut off without a sync, so a power
loss could have brought a refused batch back. The simulated disk cannot show that one.

## Wrong guesses

- When the multicast passed its memory limit by more than one block, the first answer was to raise the oracle's bound, on the
  guess that less would deadlock. That was wrong, and a review undid it. So did it the restart of a babbling member, which
  had hidden a bug, and an excuse that held whenever any member had ever been hostile.
- The oracle first excused any recovering origin whose last block had no copy. That let a run pass before the recovery was
  over. Now somebody must report the damage.
- Two seeds that looked like endless loops were the simulated producer: it doubled some attempts, retries included, so that
  they grew without bound while a node refused. It still does, but at most 32 times a batch.
- The first fix for the hub, and the first for the altering member, each cured only part of the trouble. It took 20,000
  more seeds to show the rest.
- Failing seeds kept "passing" after unrelated changes, since every change moves every seed. Debug on a copy of the binary.
  The first regression test for the flood passed without the fix, too; run each against the old code.

## 100,000 seeds

At ab5c403, 99,992 passed and 8 failed, at 0.07 s of processor time each. Any change to the protocol draws other runs from the same
seeds, so these replay only at that commit. The next section has what became of them.

| seeds | what broke | what we know |
| --- | --- | --- |
| 83128 | a refusal is true | A waiver had forked the stream, and the halted origin said "already saved" of a batch that is in only one of its histories. Fixed: it now says that it is halted, and the seed passes at ab5c403 with that fix. |
| 24446 | progress despite a hostile member | Not examined. |
| 58864, 94361 | progress after the storm | The only copy of a recovering origin's stream was damaged. It waits for an operator, as documented. |
| 43396 | the same | A rewound origin went on without the holder of its tail, and then died. The tail stays with that holder: the documented hole. |
| 42774, 62839 | the same | Memory for less than two blocks. The second was still creeping forward, at 11% loss. Not fixed. |
| 75140 | the same | Of two members, one had a full disk and trimmed without room to store the checkpoint. It restarted, the origin lost both disks, and so no copy of the checkpoint was left. Not fixed: it needs room that is set aside for the record. |

## The second hunt

At one failure in 12,000, plain seeds are a slow way to find more: 24,000 at d0a2709 found nothing. So we forced one corner at a time, with a
private change to the draws: memory for one or two blocks with lasting loss, a hostile member, rewinds out of sight, roster changes with wipes.
Between one in 170 and one in 2,000 of those seeds failed.

| what went wrong | cause | fix | test |
| --- | --- | --- | --- |
| A checkpoint was lost with a full disk. | The node trimmed although it could not store it. | It does not, and sets room aside beforehand. | `FullDisk.…` |
| Damage was never mended on a slow path. | Each attempt was given a lease, and only whole blocks are kept. | An attempt goes on while bytes come. | `Recovery.ABlockThatTakesLong…` |
| With little memory, two streams stood for good. | Each had been favoured in turn, and left most of a block behind. | The favoured stream evicts the other. | `SmallReassembler.…` |
| The multicast seemed to pass its memory limit. | A hedged chunk was counted twice. | Once. | removed with hedging, which [parity](parity.md) replaced |
| One member never asked for a gap again. | A stamp from before a reboot made a round trip of half an hour, and the request waited that long. | The wait is bounded. | `Requester.SoonAsksAgain…` |
| The tail of a rewound origin that then died stayed with its one holder. | A settled fence never gave way. | It does after a lease of silence, and the origin is answered anew if it returns. | ~~ShortRewind.LosesNothingIf…~~ |
| A named consumer was forgotten without a word. | A late note set the count of consumers back. | A note with an older counter does not. | ~~Liar.DoesNotMakeItsConsumers…~~ |

Six failures were the simulator's own, and it now expects what [the guarantees](../docs/guarantees.md) say.

- A member that sends garbage as its own stream can hold that stream up, and no receiver could tell. That was every hostile-member failure that we traced,
  but for two with tiny memory. The stream is let off only after the whole 120 s, and must arrive once the garbage ends.
- An origin whose tail has only a damaged copy waits for the operator. The simulated one now waives that holder, after 60 s.
- Two removed members passed each other a block that its origin had since done without.
- A member that joined later was taken to hold checkpoints that it never got.
- The even split, and the loss of most members' memory, were judged by the newest roster alone; and the far side of a partition did not count as cut off.
- A block whose sync had failed, and that a backup brought back, was taken for the origin's choice before the origin had settled.

Plain seeds afterwards: 20,000 passed at 5bfbf38. With elected hubs among them, 6,000 at e3c89e5 found two hubs that were cut from each other and had no
courier; now any member carries for such a hub. 10,000 at ecf689e found that this fix went too far (two seeds), and an origin that lost both copies of
a checkpoint that no peer had yet. That one still waits for the operator, and now says so; the simulator counts it as a failure.

8,000 more passed at a0ddb68. Seeds 1 to 10,000 pass at 104b6ff, which fixed [one more stall of a hub](hubs-and-couriers.md).

**Still slow.** With about 100 kB of memory, a holder serves one datagram for each request, and under 10% loss a block of that size can take more
than the 120 s. A node has at least 27 MB, so we left it.

## The third hunt

This time we used many machines instead of forced corners. Seeds 1 to 220,000 ran at several commits while we fixed what they found, and 220,001 to 660,000
once, at 7d7eed8. Of those 440,000, 27 failed. Each fix below has a scripted test, since a seed tells another story after any change.

| seed | what went wrong | fix |
| --- | --- | --- |
| 600556 | **Data was lost.** A repeated order to cut a replica's damaged end was taken for a jump forward, which trimmed the whole replica. | A cut only goes back (cb10f9a). |
| 178611 | **Data was lost.** A wiped member jumped to a checkpoint, stored a block, and was killed. The jump was not synced, so nothing led to the block. Then the origin lost its disk. | A jump is synced at once (7d7eed8). |
| 444279, 397746 | An origin that was stuck at a lost block withheld the intact ones before it. | It hands them out once it has its answers (6ca154d, f962ead). |
| 527864 | A recovery went on without a removed member's blocks, and a peer with the old roster called that a fork. | A recovery gives its roster time to spread (d2e89fe). |
| 300753 | A backup brought back blocks at heights that were trimmed, and the origin recovered for ever. | It saves, and names that member. The fork stays unprovable, so the seed still fails. |
| 345217, 247652 | A peer remembered too high a counter, which cost the origin its lease. | The origin takes it back (6ca154d). |
| 534112 | Many tiny blocks, cut at once, passed the memory limit by their overhead. | They wait in their piece (914f629). |
| 2825, 94873 | With elected hubs and lasting cuts, two members never found the courier that they had in common. | They try others, and one that reaches few hubs becomes one (bf8a346, 6807a8e). |

**The rest still failed**, until the fourth hunt. We traced them to limits that [the guarantees](../docs/guarantees.md) state, and left the oracle strict rather than teach it each of them.

- A restored backup, or a delayed letter, brings back a block that every member had lost: 86047, 232295, 298055, 354129, 478304, 486973, 500117.
- Every member loses its disks at once: 250630, 366093, 607187, 646587.
- A cursor that was never confirmed, a waiver that lasts one run, and a hostile member's own stream: 456580, 544162, 628081.
- An origin loses the only copies of its checkpoint: 604890.

Seven more we only looked over. In five a member floods requests at its whole uplink's rate (64060, 143073, 250843, 557541, 633249).
In two, elected hubs leave a start that needs everyone waiting behind cuts (439577, 552847).

One check did change. In 34468 a hostile member played back a seal after every disk was lost, and so proved a true fork, which the oracle called a false alarm.
The first exception (ad5d21c) was too wide, as its reader found. It now holds only for exactly those two blocks, at the member that was sent them (a244e14).

With all these fixes, at 11b2c12, three of seeds 1 to 100,000 fail: 64060, 86047, and 44038. In that one, which also fails at 7d7eed8, an origin's log is not trimmed
after another member has sent garbage. We have not traced it.

## The fourth hunt

Leaving the oracle strict was a mistake. With one failure in 12,000 that was "probably a known limit", nobody could tell a new bug from an old one,
and two of those that we had filed as limits were bugs. So we traced every listed seed, and five more from 7000001 to 7060000, at c2a3ccd. Each fix
was first applied to that commit alone, where the seed's run stays the same up to the point of the fix. Seeds 607187 and 646587 pass there, and were not traced again.

### Bugs in the product

| seed | what went wrong | fix | test |
| --- | --- | --- | --- |
| 44038 | Garbage gave a member a false serial and then a false run. Its heartbeats came only through forwarders, and were rejected on the first. It was told to skip past the second, and so stayed unheard for good. | It is told the serial of the run that was rejected. Serials wrap around, so that none is too high to pass (eba529a). | `HeartbeatsOfBob.TellHimWhatToSkip…` |
| 7004553 | A waived holder kept a damaged end with more blocks than the origin had since written. No seal stood at its height, so it was never given up, and the origin's next start waited for it. | It is given up when the origin has settled without it and does not hold it (b692000). | ~~WaivedRuin.IsGivenUp…~~ |
| 544162 | A waived holder's last block proved a fork, but it was only ever asked about a damaged one. The origin's next start then needed every member. | It answers with its last seal (b692000). | ~~WaivedRuin.ProvesTheFork…~~ |
| 628081 | One garbled claim fenced a stream off at one member until its origin's next start. | A member that is stuck asks for the claim again (40e1a18). | `FalseClaim.…` |

The first fix for 628081 marked the fence as unsettled. An old test caught that: an unsettled fence gives way to a removed member's blocks once the origin is silent.

### Mistakes of the oracle

| seeds | what it got wrong | commit |
| --- | --- | --- |
| 7037144, 486973 | A backup of the origin's own disk held an unsynced block that had been replaced since. Opening the disk syncs it, and the oracle took that for the origin's choice. | 454edad |
| 456580 | It took resuming by name for the confirmation of a commit. | 6f9b0ee |

### Limits that it now knows

| seeds | limit | excused only if | commit |
| --- | --- | --- | --- |
| 7015256, 7024341, 86047, 232295, 298055, 354129, 478304 | A backup brings back a block that every member had lost. | The restored disk has the block's bytes, which it had not before; no other member is sure to have them; the origin's disk was harmed. | 742f479 |
| 7027000, 250630 | After every member has lost its memory, a played-back block passes for new. | Its incarnation is above the origin's present one. | f3ccbd4 |
| 366093 | A played-back block passes for one that a later start has adopted. | It was just played to that member, and lies within what was adopted. | 4410110 |
| 500117 | A late letter carries the seal of a lost block. | That seal has just arrived, from a sender whose disk was harmed meanwhile. | 4f53de3 |
| 439577, 552847 | A start that needs everyone waits behind lasting cuts. | No hub has a path between it and a member that it waits for. | a59ad7c |
| 604890 | An origin loses both copies of a checkpoint that no peer has. | Both files were damaged. The operator does what status asks, and all must then go on. | 5c3017c |
| 300753 | A backup brings back blocks at a trimmed height. | An alarm names the holder. The operator wipes its replicas, and all must then go on. | 232de45 |

In the first four every member must still report the fork. We did not make a member drop a restored block that a later incarnation has replaced:
a ledger may have read it, and a hostile origin could then rewrite its history by restarting.

For the hubs we tried letting a hub use any neighbour as a forwarder to a member that does not hear it. Both seeds still failed, since the member
that is not heard was no hub. Making it one would let a single deaf member turn most of a large network into hubs.

In the five seeds with floods of requests (64060, 143073, 250843, 557541, 633249) only the flooder's own node fell behind. Its true requests share their ration and its uplink
with the flood. In 633249, a network of two, its peer then could not deliver its own batches either, since no other member had them.

### Sweeps while the product changed

Checkpoints, rosters and validity were rewritten at the same time, so we swept again and again. "Forced" seeds come from a private build with two to four
members, at least eight faults, and wipes, rewinds, damage and roster changes in most seeds. They fail some five times as often.

| tree | plain seeds | failed | forced seeds | failed |
| --- | --- | --- | --- | --- |
| 2acf44f, with 8c2fa70 | 175,000 | 6 | 125,000 | 24 |
| b1a6aa6 | at most 210,000; four machines of six ran out of time | 10 | 210,000 | 14 |

| seeds (forced ones in italics) | what went wrong | fix |
| --- | --- | --- |
| 11916631 | **Data was lost, with no fault of the disk.** A node was killed between writing one copy of a record and syncing it. Its next start overwrote the other copy first, and lost power. | The first write of a run syncs both copies, and a copy whose sync fails is spoiled at once (5189135). |
| *11000439* | **A false "delivered to all".** A full disk could not store a checkpoint, so the wiped origin was not told of it and began again. The replica later jumped to it. | A start is told of checkpoints that are not stored yet (977a213). |
| *13331580* | **A commit was confirmed by nobody who remained.** One peer of three had it. That peer was removed, and still counted as one of two. The lease counted likewise. | A removed member's word is forgotten (4e6ac14). |
| 13831206, 13917826, 13925169, 13930825, 14008108, *11123870, 13114856, 13431542* | A node that had lost data reached only members that had trimmed its gap, too few for a jump. The holders waited for its confirmation. With elected hubs that needs no cut. | Holders that are ready to trim count, if it has no path to them (77d28ec). |
| 13632249, *13514882* | The rest of 44038: the word on what to skip echoed the false heartbeat, and passed for a replay. | It echoes a true one (6a26a42). |
| *13330393* | Replicas carried out a checkpoint that its origin had recovered without, and the origin then could not mend its log. | It is withdrawn (ccb6f29). |
| *11008971, 11300221, 11308931* | Damage that nobody could serve held the memory for mending, six seconds at a time. | It makes way once all have refused (06a6ba8). Not replayed on these seeds. |
| *13016525, 13101142, 13204471, 13310165, 13332896, 13333628, 13419807* | A node whose own log could not be mended asked for nothing else. | They pass with bad8961, which lets such gaps wait their turn. |
| *11124150* | Blocks that waited for damage to be mended probably took the memory that mending needed. | Such a stream is now suspended. Not replayed. |

The oracle was wrong, or lacked a stated limit, in these:

| seeds | what it learned | commit |
| --- | --- | --- |
| *1538* | It took a trimmed block for lost although its origin was serving, and so ended a wait early. This makes it stricter. | 8c2fa70 |
| 11900367, 11803439, and seven forced | The majority that remembers a consumer is that of the roster at its commit. | 03a8dfe |
| 13925175 | A cursor is rewound unnoticed if its witnesses were rewound too. | 01dcf0c |
| 13820129, *13323464* | A newcomer may take a block from a holder that a start did not hear. | 666cd95 |
| *13520821* | An origin may settle on a replaced block that its backup holds, without writing anything. | c19f5cc |
| 11806217 | An old block may pass for new before its origin has settled. | 098a18f |
| 11612238, *11008402* | A straggling lie, or a note from before a total loss, makes a restart need every member. | 1a91267 |

Three limits were not stated before, and were written down for a seed instead of being fixed: a played-back block within what a start adopted (4410110),
a late block at a member that has lost its fence (*11122525*, c0855d7), and an ordinary start that waits for the holder of a damaged fork
(*11002936, 11122433*, b481b01). A second reader objected to all three, and narrowed several other excuses (48b195f).

Seven seeds were flooders that starved themselves. Three were left: in 13921757 an origin that is stuck at a lost block does not hand out the blocks before it,
because a restored member holds another history; in *11211866* the only holder of a gap was hostile, in a network of three; *11222445* was not traced.

### A million seeds

With conspiracies in the seeds, 15 of about 188,000 failed at 6a660ae. Thirteen pass there with the fixes of the [adversary](the-adversary.md)'s hunt,
91a3a4b and 181c8ee. In 21500826 and 21510485 a jump on a liar's word dropped blocks within their retention.

**At 181c8ee, 999,975 of seeds 30000001 to 31000000 passed, and 25 failed.** None had been used before. A seed took about 0.11 s. So the goal of
a million without a failure was missed. Most of the causes below are from a first reading of the trace, and are not proven.

| seeds | liars | what broke | what we know |
| --- | --- | --- | --- |
| 30543758, 30640585 | yes | nothing forwarded before its sync | An honest origin sent saved blocks at offsets past their own, just after mending its log. See below. |
| 30255550, 30617473, 30775609 | no | progress | Every replica had lost a trimmed gap, and one member did not know of its loss, so nobody jumped. See below. |
| 30281322, 30752490, 30883872 | yes | no early trim | A liar made the others doubt their disks, and they skipped the beginning of its own stream. The guarantees state this, and the oracle does not excuse it. |
| 30429125, 30434538, 30137505 | yes | a liar erases nothing; no early trim | A node trimmed or skipped a liar's blocks early. In 30434538 its disks had come to no harm, so that one matters most. |
| 30230788 | yes | no fork is hidden | After a power loss a member went on with another history of a liar's stream. Not traced further. |
| 30484708 | no | no early trim | Probably a replica still stood at a checkpoint of a history that its wiped origin then replaced. |
| 30937820 | no | no sequence reused | A short rewind with the holder unheard, and a newcomer. Probably the stated exception. |
| 30317681 | no | progress | A newcomer to a removed member's stream: the three others had each trimmed at another checkpoint, so none had a quorum. |
| 30755916, 30869623, 30353453, 30439874 | yes | progress despite a conspiracy | A member stayed behind on an honest stream. In the first three, others had trimmed part of what it lacked. |
| 30209212 | yes | progress despite a conspiracy | Liars sent a node back into recovery each time that it had settled. |
| 30498841, 30849918, 30890098 | no | progress with a minority absent | Damage was not mended. Perhaps only the absent member had a copy. |
| 30720379 | no | progress | 734 damaged bytes were not mended. Not traced. |
| 30112749 | yes | a minute of processor time | Not traced. |

The first two were a bug that needs no liar. Damage held up the rebuilding of the node's own stream's state until after it had settled. The stream was then
restarted, which moved its end past blocks that were saved but not yet published. A closed stream is now left alone (b500fbe). At 181c8ee with that
fix, both runs are the same up to the failure, and pass. It has no scripted story yet.

For the next three we tried counting empty replicas as a loss at once. All three still failed, so it was not kept.

## An oracle that judges the promises

The simulator passed 50,000 new seeds while nine attacks worked on real nodes. Two flags were to blame. `may_fork` was set for a whole stream and never cleared, and weakened eight rules.
`has_met_lies` was set for everybody by one liar. At c2b03ca, 767 of 2,000 seeds had one or the other.

We could have drawn fewer liars and forks. Instead a stream is now judged as the tree that it is. An excuse marks the very blocks that may show up again, a receipt is looked up by its own block,
and a floor is judged by its hash, on whichever branch it lies. So one rule for trimming covers honest and hostile origins, and three rules about who may forget a consumer became one.
What the oracle still cannot decide is counted at the moment when a rule would break, and every sweep prints that share.

The adversary learned false and second signatures, chains of rosters, and ambushes. With the product of c2b03ca, seeds 1 to 2,000 then found all four attacks. For this count we switched off three rules that hid
them by breaking first: 194 seeds doubted a sound disk, 32 gave a false "held", and 2 lost a cursor.

| attack | rule | seeds | the first |
| --- | --- | --- | --- |
| an unsigned block in a run | no forgery | 20 | 23, 137 |
| a roster that stands for megabytes | bounded work | 87 | 29, 41 |
| two signatures of one block | no fork is hidden | 13, not all traced | 264 |
| a liar's checkpoint erases its stream | no early trim | 6, and 7 with `--profile growth` | 383; 719 with that profile |

The generator has changed since, so these numbers replay nowhere. `make planted-bugs` finds the four again.

### The twelve seeds that were open

| seeds, at c2b03ca | cause | now |
| --- | --- | --- |
| 30484708 | A peer had fetched a checkpoint, and did not tell its wiped origin. It then jumped to it, and by height "held" the new history. | An answer covers floors, and "held" names a hash. `Floor.ThatIsOnItsWayWhenItsOriginIsWipedIsNotTakenForTheNewHistory` |
| 30429125 | Members that had all lost their disks took a liar's checkpoint. | `Floor.OfALiarMovesNobodyAfterEveryDiskIsLost` |
| 30498841 | Damage lay below what the others had trimmed, the origin was away, and one member's word was too little. | `Floor.FromOneMemberEndsTheWaitForTrimmedBlocksWhileTheirOriginIsAway` |
| 30720379 | Two repairs that nobody could finish had each got a part, and so kept the memory for mending until their time was up. | They make way (6465d63). The seed passes with only that. |
| 30890098, 30849918 | Only the absent member had a copy. The oracle counted it. | It is due once that member is back. |
| 30230788 | The oracle took a block for kept although a power loss had torn what led to it. | It also asks what the node had called synced. |
| 30937820 | A short rewind, and a newcomer that the origin did not know of. | A stated limit. |
| 30317681, 30439874, 30617473, 30775609 | Jumps by counting words, as first read above. Not traced again. | That mechanism is gone. |

### Each excuse, and why it stays

| excuse | verdict |
| --- | --- |
| Early trims on a liar's word, and doubt on a lie (500834e, 4116eb2, 53e88af) | Gone. A liar's copies still count for nothing: nobody can make it serve them. |
| A straggler makes a restart need everyone (1a91267) | Gone. Lies prove nothing now, and no datagram outlives its receiver's restart. |
| A fork at a trimmed height has no proof (232de45) | Gone. A floor that contradicts a chain is a fork. |
| A backup brings a lost block back (742f479); a late datagram brings its seal (4f53de3) | Stay, for those blocks. Two seals of one height are all that a member sees of a hostile origin too. If the later start won, any origin could rewrite its history by restarting. |
| A recording passes a fence (4410110) | Stays, only while the origin cannot be asked. A member must take a dead origin's blocks from others, and this one is validly signed. Whoever has it can halt the stream anyway. |
| The holder of a damaged end is waived (b481b01) | Only if the start cannot do without it. Damaged bytes prove nothing either way, so only a person can give them up. |
| No hub leads to a member that a start needs (a59ad7c) | Stays, but **not** by necessity: the member in the middle could become a hub. |
| Every hub is a liar | Stays. These networks draw one hub by lot, and real ones twelve. |
| A consumer is forgotten | A majority saw the commit, and nobody knows which. If those who cannot speak are a majority, the node's disk and its peers' answers are those of a run without that commit. |
| An honest relay is charged | Chunks are not signed, so a relay cannot check them. The charge must be true of its bytes. |

A second reader found three excuses wider than before, and nine wider than their argument. The three were narrowed. Of the nine, some were narrowed and the others are now
[counted or listed](../sim/README.md#where-it-checks-less-than-is-promised).

### What it found in the new rules

| what went wrong | fix |
| --- | --- |
| **A revoked producer's batch was delivered.** A voter that held a clean block counted as vouching for its forged twin. | Vouching names a hash (4dd9e8b). |
| **A named consumer was forgotten in silence.** An old claim made a peer answer a recovery without the attestation. | No answer without it. |
| **A false "held by a majority"**, of batches that the governors had given up. | Nothing below their floor is held. |
| A member that had just recovered was no witness until the next attestation, which a restart prevented. | It answers until it has one. |
| An origin that was stuck at damage let nobody have the blocks before it. | It adopts what peers hold, as far as the damage goes. |
| A rewound origin could not learn of its tail once that key was retired. | Such a seal counts up to the governors' height. |
| A member was stranded behind a liar's claim, or on a block of a retired key, and said nothing. | Status says fenced, or forked. |
| A fork was not proven when the holder's last block had the higher incarnation. | The origin asks for a seal of its own last height. |
| A recovery settled below what it had adopted, and a peer had taken that meanwhile. | It asks every member again (69a9988). |
| Blocks that came a byte at a time kept twenty times their size in memory. | They are not spared. |

Two wrong guesses. The crumbs were first taken for several streams that shared an excess, and a loop over those changed nothing. And counting every charge against an honest relay as unjudged
put the share at 6.3%; asking what the relay had really sent was little more code.

Of these fixes only the third, fourth and fifth have a story that was seen to fail without them. Stories for the forgotten consumer and the crumbs passed without their fixes, and were removed.
The stories for the twelve seeds were not run on the old code.

## Five more millions

Each ran once, on seeds that had never been used. **None passed whole.** About 44% of the seeds meet a stated limit. Stalls have [their own page](stalls.md).

| seeds from | commit | failed | of those, a rule of safety | partly unjudged |
| --- | --- | --- | --- | --- |
| 40000001 | b3386d2 | 21 | 9 | 2.9% |
| 50000001 | 1bd3091 | 14 | 7 | 2.9% |
| 60000001 | c06033b | 18 | 7 | 2.9% |
| 70000001 | 2f45742 | 6 | 3 | 2.9% |
| 80000001 | 0b4fcd9 | 7 | 2 | 2.9% |

### Bugs in the product

Each has a story that was seen to fail without its fix.

| seeds | what went wrong | rule now |
| --- | --- | --- |
| 40284159, 60131409 | **A member took a replaced block,** which its restored origin served before it knew better. | A start serves only what it has adopted (3fb4cb1), and a recovery only what peers confirm (084bf67). |
| 40925916 | **A recovery reused a sequence** that it had let others take. The guard against that (69a9988) had never worked: the line before it lowered what was adopted. | That only rises (3fb4cb1). |
| 40027248 | **Intact blocks were erased,** and with them a side of a fork. They were mended between the verdict and the cut. | The cut looks again (3fb4cb1). |
| 70293120 | **An honest stream was halted.** A second comparison with a backup's replaced block ended after the log had given way. | That is no fork (4eeb32d). |
| 60463050 | **A false "delivered to all".** Voters signed a floor before they had heard of a newcomer, which then began there. | The origin's own endorsement comes first (084bf67). A reader found that this stopped renewals after a restart (2c5afc9). |
| 40362236, 40259611 | A halted origin said "conflict", which is true of one history only. A reader was told of damage that was gone. | Both are checked when they are said (3fb4cb1). |
| 50772016 | A backup never gave way to blocks of a retired key. | It does (d5960f4). The price: a thief of that key can make a recovering origin refetch its log, and lose what only that log held. Naming a hash in the retirement would end that. |
| 60825606 | An origin compared only its damaged end, and missed a fork before it. | It also compares the last block that it can read (084bf67). |
| 60686698 | Two members compared chains only through a hub that withheld. A question and its answer both had to take a rare detour. | Half of the one-offs go back the way that has worked (db9a559). The seed was not replayed with this. |

A wrong guess: 60686698 was first blamed on a member in doubt that asked only the origin. A story for that failed as predicted, but the member in the seed had never been in doubt.

### Changes to the oracle

| seeds | change | why |
| --- | --- | --- |
| 40295968, 40746828 | A removed member's datagrams are delivered (474d3aa). | The transport does so. Unheard, it never learned of its removal, and trusted a key that was retired since. One that is cut off just then still would: until it has the roster, the thief is a voter. |
| 40191857 | The chain follows the block on which an origin settles (d652446). | It had gone back to a floor of its other history without writing anything, and answered truly of that. |
| 40585121 | Who replays an accomplice's datagram as its own is not truthful (dc026bf). | It claims a copy that it lacks, which no origin can check. |
| none | A waiver counts only if that start settles, and until a later one hears the member. A false chunk explains one charge, by its receiver, for each block (ece76ce, ee0026b). | Stricter. The first count was by pieces, which failed 50573671, 50708835 and 50910405. |
| 45020797, 45000274 | A removed node counts its own answer. Progress waits for a node that cannot open its disks (1bd3091). | A miscount; and stricter. |
| 50102077, 50727128, 50751089 | A spoiled signature whose bit a lie has flipped back is valid (ee0026b). | The origin did sign that block. |
| 50376447 | A floor that a holder got in the lease before the start settled is excused, if a waived or lying member had it (c06033b, 2f45742). | No fence holds back a floor, and the waiver has forked the stream anyway. |
| 60597226 | So is a block taken since, whose incarnation is above the origin's (2f45742). | It looks like a later start's. |
| 60827027, 60700307 | A member is no witness of one that its roster lacks, or whose own garbage has replaced what it kept (2f45742). | The first could not hear it. The second is unjudged: peers could check each attestation, at a signature a second for each member, to protect only the babbler. |
| 60293494, 70033819 | Unsynced blocks behind damage are unsure (2f45742). Damage counts against the disk that it hit (5b75d97). | The store takes them for a torn end; and a slip. |
| 50826931, 70300452, 70660573 | The operator counts no liar's copy, saves again after a waiver, and moves aside a restored log that ends in a replaced and damaged block (c06033b, 5b75d97). | Status asks for the first and the last. Giving up a log that may be the only copy is for a person. |

### Still open

| seeds | what we know |
| --- | --- |
| 80862712 | **Memory above its limit.** The repair server held 45,615 bytes, with a share of 5,024. By its code, it admits a request by its range and then charges for each piece that it holds of that, which liars can make tiny. |
| 70217277 | **Memory 5 kB above a limit of 160 kB,** with no liar, while a recovered node published a backlog. Not traced, and it does not replay at 0b4fcd9. |
| 80370122 | **A held block was replaced.** Both of two members lost all disks. A floor of the old history surfaced at the peer after it had taken new blocks, and the origin, wiped again, went on from that floor before anybody reported the fork. We did not find whether a late datagram or a slow check had carried it. |
| 80266611 | After a waiver the origin drew a lower incarnation than it had had. A floor shows the fork to the two members with new blocks. The two seals prove nothing to the third, which has trimmed those heights, so it reports only a fence. |
| 80276453 | The only peer was waived, and holds a longer history under a retired key. The origin ignores those seals, and shows none of its own to one that is ahead. Nobody reports the fork; the origin logs that the peer holds more. |
| 80043158 | The only peer was waived, and holds a partly damaged other history, which it neither proves nor gives up. The origin's own readers wait for a second copy. |
| 80039682 | The governors retired a key at the height of a short history, and the origin then recovered the long one. It waits for blocks that no key covers any more. Status names their holder, whom the simulated operator does not waive. |
| 80208444 | After every disk was lost, the one peer that is present has taken nothing of a member that had sent garbage, and its answer does not suffice for that member's restart. Why was not traced. |

## Sweeps after 311cbd6

[The bugs in the product](bug-found-by-new-seeds.md) have their own page.

### Changes to the oracle

| seeds | change | why |
| --- | --- | --- |
| 27010120 | A commit may be forgotten only if each member that had acknowledged its counter is false or lost. The oracle reads that from the notes. | It knew only a member's last rewind, and so missed that the witness had gone back too. Otherwise stricter: one rewound witness used to open the excuse. |
| | A start that lacked witnesses may say that its cursors are lost. | The node cannot tell that from an old disk. |
| 28031491 | A jump to the floor counts as storing a stream. | The member is getting on. |
| 28067273; 1497 in `disasters` | A paused origin has not been serving, and a peer that has just started counts as storing. | Neither could have known better within the two leases. |
| | A revoked producer's stop needs such a block, and too few vouchers. `OUT_OF_RANGE` needs a block that was not held already. | Stricter: neither was judged. |

## Seeds from 29,000,000

Each seed ran once, while the product was being mended. **The goal of a million without a failure was missed:** there was processor time for 247,000, of which 26 failed.
Another 58,800, from 29500000 on, were forced into one profile, mostly `disasters`; those are in italics below. About 50% of the plain seeds meet a stated limit, and 0.7% are partly unjudged.

| commit | seeds from | plain | failed | forced | failed |
| --- | --- | --- | --- | --- | --- |
| e1f6ebb | 29000000 | 33,500 | 7 | | |
| 3194acf, with the oracle of eacedf5 | 29033500 | 28,500 | 6 | 3,000 (from 1) | 3 |
| 636c0a3 | 29062000 | 15,000 | 3 | | |
| 861e95e | 29077000 | 30,500 | 4 | 6,000 | 6 |
| c40ea14 | 29107500 | 20,000 | 3 | 7,000 | 4 |
| fd84fd4 | 29127500 | 8,500 | 0 | 1,500 | 0 |
| 216c2bb | 29136000 | 11,500 | 0 | 2,500 | 3 |
| a10a66c | 29147500 | 9,000 | 1 | 8,000 | 2 |
| 217474b | 29156500 | 12,500 | 0 | 7,800 | 1 |
| 494d7f8 | 29169000 | 31,500 | 2 | 8,000 | 0 |
| b5641ac | 29200500 | 6,500 | 0 | 6,000 | 1 |
| f8d6972 | 29207000 | 18,500 | 0 | 6,000 | 1 |
| 7a84e5d | 29225500 | 21,500 | 0 | 6,000 | 0 |

[The product's bugs](bug-found-by-new-seeds.md) begin with 29111289 on their page; 29189699 and *29514703* were mended by 02b5a9b. A run mostly stays the same across a small fix, and each seed passed
afterwards, but for those that follow.

### Still failing

That was so at the end of these sweeps. Since [two](bug-slow-when-scarce.md) [fixes](bug-l4-receipts-without-replicas.md), only 29055101 fails, for want of time.
29509808 and 29541482 had ceased to fail before those, as runs move with any change, and were not traced.

| seeds | what happens |
| --- | --- |
| 29055101, *29505094, 29509806, 29509808* | Nothing is stuck, but the 120 s run out. In the first, links of half a megabit lose 19%; at ea6760d it breaks the rule on receipts instead, with a block that no honest peer has stored after 54 s, which was not traced. In the others the governors ratify after 60 s, and the way back to their block is fetched before the stream itself: with 86 kB of memory, or at about 25 kB/s on links of a megabit that lose 8%. |
| *29541482* | A member gathers one block at 2 kB/s for over two leases, while it recovers on a link of 0.9 Mbit/s. It gets on, so receipts rightly continue, but the oracle sees only whole blocks. Why it is so slow was not traced. |

### Changes to the oracle and the operator

| seeds | change | why |
| --- | --- | --- |
| 29010479, 29026661; 29057889, 29058418, 29061129, *1697, 2294*; 29074212 | The governors count on an expelled member's copy; name no block beyond a closed end; and none that nobody has. | They ratified a block at a time, or named what no member could reach. The second was a slip in the first. |
| 29042129, *29530760*; 29091401, *29520038* | A start that may have lost a consumer puts off erasing a closed stream; the operator removes `(lost)` also at a node that cannot save. | P64. A second reader found that this hid a bug: the reader was told nothing meanwhile. |
| 29055101 | A liar counts as storing, and a block as lacking only once its origin has sent it all. | But 20; and a slow member that gets on counts. With the product's rule switched off, 24 of 600 seeds still fail. |
| 29075166 | A closed stream's reader must end on the roster's history. | It was compared with the origin's. |
| 29098261 | A late datagram may bring a lost block to a member that was waived, and cannot ask its origin. | Nothing tells it that the block was replaced. |
| 29098349 | A copy that the store has replaced is unsure once the new one is damaged. | The store keeps one place for a block. That is its design, and no necessity. |
| 29120395 | A node may trim damaged bytes up to a floor of another history. | It cannot compare them. |
| 29149308 | A fork within one incarnation is never void. | The product says so too. |
| *29509822* | A reader that has had all before an invalid block may be told of it, whatever its node holds. | Otherwise stricter: a disturbed node was let off. |
| *29500804, 29520328; 29508684*, 29120232 | A roster that came within the same poll; the origin's own block beyond a retirement. | Slips. |
| *29515940* | The adversary sends nothing to a member that does not exist. | It crashed the simulator. |

### A second reading of the excuses before

| excuse | verdict |
| --- | --- |
| A commit is undone if its node and a witness were rewound (0d6461a) | Too wide, and gone already: the next one replaced it. |
| All who had acknowledged a commit are false or lost (99927f9, 4a0246e) | Needed. Narrowed: a witness that was rewound, and has acknowledged a later counter since, knows again. A witness still counts as false if it was rewound only after the node's start, and so does any liar. |
| A start that lacked witnesses; a waiver vouches for a disk (0ddbbf2) | Needed, and narrowed: to a start that heard everybody, since any other has proof; and to a waiver by which an old copy has passed. Any later waiver had excused even a wipe. |
| A jump counts as storing (07fb871) | Needed, and no wider. |
| A paused origin; a peer that has just started (d043009) | The shortest pause bought two leases; now only its own length. The peer cannot know of a full disk before it writes. |

Seven earlier fixes had no test at 88358b7. Each was switched off again, and each now fails one: `Replicator::wake`, the seal under a retired key in `Evidence`, the height that `Service` asks a late holder for,
a node's own retired seal in `ForkDetector`, the gate and the suspension in `Replicator`, and the crumbs in `Reassembler::push_out_for`.

## Seeds from 30,000,000

Each seed ran once, while the product was being mended. Of 180,000, 11 failed. Another 20,500, from 32000000 on, were forced into each of the four profiles in turn, and 2 failed. Forced seeds are in italics below;
*31900704* is of a separate run, and is not counted.

| commit | seeds from | plain | failed | forced | failed |
| --- | --- | --- | --- | --- | --- |
| 9a8beec | 30000000 | 70,000 | 2 | | |
| 038d031 | 30070000 | 44,000 | 4 | | |
| 423dc50 | 30114000 | 12,000 | 1 | | |
| 65445e3 | 30126000 | 16,000 | 0 | | |
| d056499 | 30142000 | 26,000 | 4 | 10,000 | 1 |
| cebe856 | 30168000 | 8,000 | 0 | | |
| 19b9025 | 30176000 | 2,000 | 0 | 9,000 | 0 |
| 2719a53 | 30178000 | 2,000 | 0 | 1,500 | 1 |

Each was traced, and all pass at b6de908, though a seed's run moves with the product. With its fix alone, 30051332 still failed: a wiped member gave up a block that was truly void. But 16 allows that,
and the oracle had no rule for it. It now has: the block must lie beyond a recovery of its origin, the member must have lost its disk or joined since that began and have taken the block afterwards,
and it must have raised the alarm. Seven showed six bugs in the product:

| seeds | bug |
| --- | --- |
| 30051332 | [Sound batches were erased as void.](bug-s7-void-blocks.md) |
| 30028050 | [Old news of a peer earned receipts.](bug-l4-receipts-without-replicas.md) |
| 30161391; 30159535 | [A reader was told `INCOMPLETE` just too late; a stray note made a node doubt its cursors.](bug-found-by-new-seeds.md) |
| 30107021; 30146451, *32001044* | [A member's only hub stored nothing; both of its hubs supplied false blocks.](bug-h15-withholding-hub.md) |

The others changed the oracle or the operator:

| seeds | change | why |
| --- | --- | --- |
| 30070404, 30111435, 30117250, *31900704* | The governors count a copy whose bytes are intact, and which its node reports as undamaged. | They counted only what the oracle is sure of, which is nothing in a damaged file. So they named one block in each roster until the time ran out, and even moved a retirement back. `roster ratify` names a node's last block. |
| 30089450 | A member that alone has the next block of a recovering origin, and withholds all that it relays, is made to stop after 60 s. | But 17. Status must name it, and the whole stream must then arrive. |
| 30149788 | A newcomer may take a false floor of a liar's stream, if all the members from before it have lied and no honest member has ever had a block of it. | That is [the elders' word](bug-h10-growth-after-a-trim.md), as the guarantees state it. The one honest elder had been expelled. A founder that had trimmed alone would look the same. It narrowed P28. It has since been [fixed](bug-h10-growth-after-a-trim.md#hostile-elders), and the excuse is gone. |
| *32007503* | A halted node that is recovering puts off erasing a closed stream, as any other that recovers. | Its state hid the recovery. As that never ends, its reader gets `INCOMPLETE`, and never `TRIMMED`. That is [fixed](bug-short-copy-of-a-closed-stream.md#a-halted-node), and the excuse is gone. |

29055101, of the sweep before, still runs out of time.

A second reader tightened three rules. An alarm excuses only the void batches that it names. `DISPUTED` needs a void block under a sound one or in a closed stream, or else an origin that may be away.
`INCOMPLETE` needs damage of the very next block. Seeds 1..2000 and 34000000..34003999 pass. Of 34004000..34007999 with `--profile disasters`, 34004800 and 34006909 fail, as with the old rules, by
[damage across an end](bug-short-copy-of-a-closed-stream.md#damage-across-the-end). In those 10,000 the rule for `INCOMPLETE` was met by 52 seeds, and the new cases of the other two by none.

## Seeds from 33,000,000

Each seed ran once, while the product was being mended. Of 98,000, 6 failed. The last two fixes of the store's records came after these commits.

| commit | seeds from | seeds | failed |
| --- | --- | --- | --- |
| 0e252a4 | 33000000 | 22,000 | 1 |
| 17dd422 | 33022000 | 28,000 | 2 |
| 715d372 | 33050000 | 20,000 | 1 |
| 294ea39 | 33070000 | 28,000 | 2 |

Each was traced. The seeds in italics are of separate runs with `--profile disasters`, and are not counted: the two above, and one of 35000000..35002999 at 0d126f8.

| seeds | cause | now |
| --- | --- | --- |
| 33019902 | [An honest member was charged with altering](bug-l18-honest-relay-suspect.md), for a late repair from before it lost its disk. | fixed |
| 33030916 | [A start made an old manifest look current](bug-old-manifest-renewed.md), and the next voided a saved block. | fixed |
| 33040159, 33061608, *34004800, 34006909* | [Damage across an end.](bug-short-copy-of-a-closed-stream.md#damage-across-the-end) | a known issue |
| 33083890, 33092687, *35001013* | A node had not yet heard that the network had grown, and a liar was one of the three voters of its roster. On that one's word it told its readers `INCOMPLETE` of a sound stream. | unchanged |

Among three voters one must be believed about damage, or nobody might ever be told of it, and the guarantees assume that under a third are hostile. The adversary keeps to that only in the newest roster.
The oracle goes by the node's own, but asks that the block exists, which in two seeds it did not. In 33092687 the error reached a reader 20 ms after the newer roster had come.
We neither held the adversary back nor excused more, so a new seed can fail in this way.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
