# Trimming by lasting watermarks

Built in 0.5.0, but for the copy of two stretches. [docs/custody.md](../docs/custody.md#trimming) has the rules as they are. This entry has the design, and [what changed in building it](#what-changed-in-building-it).
The rules are [modelled](../model/README.md#watermarks) for one stream. All sizes are counted from the fields of the design, unless a line says "measured".

## The problem

A floor needed its origin, and every member's release at one moment, since a release lapsed when its member went away. So when two of seven took turns away, the origin never trimmed, though each caught up.
A release was also unsigned, and named a sequence. That gave [early](bug-release-of-another-history.md) [trims](bug-b44-void-copy-counts.md), and four ways for a node to take a floor that it cannot check.
[Keepers](keepers.md) added a ranking, stand-ins, bases, heirs, milestones and remnants. `custody/trimming` had 4,100 lines.

## The rule

> Each member signs a **watermark** for each stream, which counts until it signs another. Each voter signs the least of them as its **floor**. A node erases, or skips, what lies below the floors of a weak quorum. Nobody is asked anything.

*Mark* already means two things, hence *watermark*. In full:

1. A watermark names a block by height and hash. The member has synced it, knows it to be committed, and its named consumers have passed it. Its retention is over, by the member's clock or a weak quorum's.
2. A member first **announces** how far it will go, and grants no new hold below that. Its watermark goes there only once a quorum has stored the announcement. After a lost disk it fetches that back.
3. A voter signs as its floor a block that it has, that is committed and past the retention, and that the watermark of every member has reached, unless that member is suspended.
   A watermark counts only if its block is on the voter's copy, and the voter has the roster that it names. The voter's own consumers count through its watermark, like anybody's.
   If the governors have signed a **longest lag**, the voter also signs what is past that, whatever the watermarks say.
4. A node erases up to a height that a weak quorum's floors have reached, leaving out those that its copy contradicts. It still waits for its own consumers and retention, and keeps a halted copy.
   If its copy ends below that height, it goes on from a certified checkpoint at or below it.
5. A voter repeats as its own any floor that it has gone by.
6. A newcomer, or a member that is reinstated, is owed what is within the retention when the voters learn of it. It announces that point before it grants a hold.

Watermarks and floors only rise along one history. So an old one is still true, anybody may pass it on, and nothing lapses at a start, with a roster or behind a cut.
The origin has no part, so the streams of dead and former members are trimmed like any other. `close --trim` then only takes a stream out of the cuts, once its floor is its end.

**The longest lag** is a time and a number of bytes, both beyond the retention. Each voter measures them on its own disk and by its uptime; over the bytes, the oldest blocks go first.
It takes no vote and no reinstatement. A member is *lagging* while a floor is above its watermark: status says so, its readers get `TRIMMED` at the gap, and it counts again when its watermark is past the floor.
An operator's bound on a consumer is the same thing at one node, in rule 1 and in the node's own trim.

**Who holds the room** is whoever has the least watermark, and every voter has its signature for that. A voter's floors name it too, for the status of the others.

## Keepers go

Every member keeps all that anybody needs. **That is the price of this design, and it is high.**

| growth of a disk for each hour of an absence, at 690 MB/s | 60 members | 200 | 1,000 |
| --- | --- | --- | --- |
| four keepers, on average | 0.17 TB | 0.05 | 0.01 |
| everybody keeps | 2.5 TB | 2.5 | 2.5 |

With a day's retention, an absence of an hour takes 4% more disk, and one of a day doubles it. In `long-absence` all disks together would grow by 26,500 MB, where 3,687 were measured and 3,000 are the target.
That target must be withdrawn, or the scenario given a longest lag. `plan --absence` and guarantee 7 change with it.

We chose it because "I keep this" cannot be made lasting. It turns false when a disk is lost or the ranking changes, so it must be asked for again and again, and that is where the keepers' bugs were.
"I no longer need this" stays true. Without keepers every voter can also certify a backlog, any neighbour can supply it, and no batch hangs on four disks.

If the disks prove too dear, there is a way back without questions: a second floor that waits only for the watermarks of a stream's four keepers, and by which the others trim.
It brings back the ranking, milestones and the loss of four disks. It is not modelled.

## Options

In a **round**, each member signs one list of its watermarks, and each voter one list of its floors. With N streams they take 17 N + 100 and 25 N + 100 bytes. There are 60, 100 and 100 voters.
A node receives this much in a round, and checks so many signatures:

| | 60 members | 200 | 1,000 | why, or why not |
| --- | --- | --- | --- | --- |
| today: floors, proposals and words | 117 kB; 1,200 | 580 kB; 6,800 | 2.9 MB; 34,000 | It stalls. |
| a signature on each watermark, to all | 360 kB; 3,600 | 4 MB; 40,000 | 100 MB; a million | Too dear. |
| lists to all, and each node finds the least itself | 67 kB; 60 | 700 kB; 200 | 17 MB; 1,000 | The starting design. The model shows that it stalls. |
| **lists to the voters**, at a voter | 163 kB; 120 | 1.2 MB; 300 | 20 MB; 1,100 | Chosen. |
| the same, at any other member | 96 kB; 60 | 510 kB; 100 | 2.5 MB; 100 | With sixteen voters: 26 kB, 82 kB and 400 kB. |

A voter stores the latest of all that it receives, twice like any record: 0.3, 2.4 and 39 MB. Another member stores its own list: 2, 7 and 34 kB. Among a thousand, a voter also sends 27 MB in a round.
Two more were not costed. If the origin gathers signatures on one checkpoint, an absent member's cannot count for the next. If a watermark names a cut, one slow consumer of one stream holds them all.

A round takes a 32nd of the retention, by default 45 minutes, which among a thousand is 7 kB/s into a voter. It is no shorter than `Periods::checkpoint` allows today, with a hundred times the round's bytes in place of that function's 4 MiB.
A full node signs after one exchange. Trimming lags the retention by up to three rounds, or 9%, where today it lags by a sixteenth.

Checking members × streams hashes must not take as many reads. So every node notes a checkpoint of each stream wherever the stream's time passes a multiple of a round, and at the end of one that stands still. Members name those, so a voter sees few different heights.
That is only for speed: a full node names any block with batches, and the others read its hash and walk to it. The notes take about 35 × N × 230 bytes besides the producers' numbers, 8 MB among a thousand. Thin them as waypoints are thinned now.

## What the model found

`model/check watermarks` searches 18 networks of two to five members, 2.1 million states in all, and finds 24 planted bugs. It took 78 s of CPU.
Progress needs no search for cycles: every step raises something, so the model lets each turn of absence run out, and then asserts that all is erased. Among four, one turn each is enough.

These guesses were wrong. The model refuted the first three. We saw the others while writing it, and it confirms them. All are planted bugs now.

| guess | what happens | now |
| --- | --- | --- |
| A newcomer has signed nothing, so it may grant any hold. | Voters that have not heard of it sign floors past its new consumer. | rule 6 |
| It is enough that the newcomer knows that bound. | It loses its disk, and the bound with it. | It announces the bound. |
| A node erases only by floors that are on its copy. | Between two members, one is wiped and then full. The other's floor is beyond its copy for good. | A floor counts unless the copy contradicts it. So erasing and skipping are one rule. |
| Each node can find the least watermark itself. | A full node cannot check those that are ahead of it. If a voter believes them, one of a lost history counts. | The voters judge. A watermark is committed, so enough of them have its block. |
| A lasting watermark needs only a signature. | A node signs, loses its disk, and grants a hold below. Then the old watermark turns up. | rule 2 |
| What a node has announced, it may sign. | It announced on a lost history, and signs the true one unread. | Rule 1 is checked again at the signing. |
| A node skips up to its own watermark. | A newcomer has none. | rule 4 |
| Floors need no repeating, since watermarks last. | A liar helps one voter to a floor and falls silent. A newcomer cannot begin. | rule 5 |

We ran 56 more networks once, among them each planted bug's without its bug. Seven failed. Six have more faults than [the bound](../docs/guarantees.md#what-must-hold) allows: both holders of a block are gone, no quorum is left,
or a liar and a lost disk leave one floor and no copy. In the seventh, only a suspended member knew of a newcomer. So rule 6 dates from when a member that is awaited knows.

**Only argued:** how lists travel and are stored, for the model lets everybody read what is signed; that a quorum returns an announcement; several streams on one disk; the lag in bytes; retired keys and handovers;
the governors' floor; and a stream that is closed before a watermark, which should then count as its end.

**What stays.** Without a longest lag, one member or consumer still holds every disk, and a liar can sign nothing. Announcing needs a quorum, so without one trimming soon stops.
A suspended or lagging node whose copy ends below the floor cannot tell whether that was a lost history. A hash of eight bytes can be ground, but two committed blocks of one height already take more faults than the bound.

## What changed in building it

[The wire](../src/multicast/wire/README.md#watermarks-and-floors) and [the disk](../docs/disk-format.md#migration) have the formats.

| the design | what was built, and why |
| --- | --- |
| Members note checkpoints by the stream's time. | By height, at multiples of a power of two. Blocks need not carry a time, and such grids nest, so members with different steps still share points. |
| The notes are a record. | They are not stored. After a start a node reads each older block once more, as its retention ends. To store them would spare that. |
| A voter stores its floors, and never signs less. | Its floors may fall after a start. Holders keep each voter's highest list and pass it on, so the voter needs no care of its own. |
| The attestation confirms that a quorum has the list. | It only names the list, which is enough for safety: a node that cannot get that back announces all that there is. It waits for a quorum's notes all the same, so that this stays rare. |
| Voters compare attestations to find watermarks that they lack. | A voter fetches the list of each member that it does not hear from some other voter, twice in a lease. |
| A newcomer announces the voters' `ripe`. | It announces what the voters have announced themselves. That is lower, is a sequence already, and bounds the same floors. It need not be stored at a quorum first, since a node that loses it asks again. |
| A floor names a digest of its tip. | It names the tip, the epoch of that block, and the floor that the voter has taken. An entry has 60 to 110 bytes instead of 25, so the table above understates a list of floors by that much. |
| Over the lag in bytes, the oldest blocks go first. | Each stream gives up the same share of its backlog. The ages of blocks are kept by height, and not in bytes. |

These guesses were wrong. The model could not show them, since it has two blocks, and lets everybody read what is signed.

| guess | what happened | now |
| --- | --- | --- |
| Floors need no signatures, since a weak quorum is always in touch. | Argued: when all disks but one are lost, the last must prove the floor to the others. | They are signed, stored and passed on. |
| While floors wait for a wiped node, they all come to one tip. | Those ahead never come back. Among three voters, no two named the same, and the node never began: 4 of the first 600 seeds. | A voter also names the floor that it has taken. |
| Floors that pass a suspended member meet often enough by chance. | Argued: the least of sixty watermarks moves sixty times in a round. | Voters then choose the roundest height in each step, which all of them pass. |
| The stored lists only serve progress. | A node trimmed, crashed before it had stored the lists, and its peer lost its disk. Nobody could prove the floor. | It takes a floor only once the lists are written, or the disk has refused them. |
| A floor ahead of the copy can always count. | Beyond the bound, a backup brought back the lists of a lost history, and the others skipped to it. | A floor of an earlier epoch than a committed block is contradicted. |
| Only a node in service may sign. | A halted origin never is, and held every other stream for good. | It is enough that a quorum has told it its attestation. |

**What it cost.**

- Without a quorum nothing new is announced, so trimming stops even if the absent are suspended. Before, it stopped only after a restart.
- A closed stream was trimmed after the retention without `--trim`. [That is taken back](bug-former-stream-trimmed.md).
- A wiped node still refuses holds below what it had announced. Before, its releases lapsed with the disk.
- A full node can no longer leave to keepers what another member's consumer holds back.
- A floor of a lost history that turns up halts only the node that holds it, like any replaced commit. It used to be reported as a fork everywhere.
- We guessed that 900 lines would replace 2,200. It took about 2,000, of which the checkpoints are a sixth. `custody/trimming` is as long as it was, with the longest lag and the bound on consumers in it.

## What the simulator found

The oracle lets no node erase what any member or consumer needs, unless that one is suspended or past the longest lag. Its excuses for keepers are gone. The first 2,000 seeds broke no rule of safety, but twelve hung. Besides those above:

| cause | now |
| --- | --- |
| The lists were only with the replicas, but an origin's floor is also with its log. | The voters' floors are in both stores. |
| A newcomer awaited the announcements of voters that had been reinstated since, and they awaited its. | It awaits only those admitted before it. |
| A liar showed its list to one voter, which then took a floor that no other named. | A voter that sees another take more than it can prove fetches the lists of all. |
| A tip was proven, but its holders had lost it, or had not noted its checkpoint. | A node tries every proven tip, and a holder walks to one that it is asked for. |

We first had a voter that was ahead step back to the others' floor. That needed no field, but never happened under a longest lag. Naming the floor that it has taken does both.

**What was left,** until [0.6.0](bug-unproven-floor.md). A holder keeps only each voter's last and highest list. If a quorum then loses its disks, the one that is left may stand at a tip that no other list names any more. That was 2 of 3,000 fresh seeds, both among two or three members.
We guessed that keeping the lists by which each floor was taken would end it. It would not.

Of the two excuses for a cut that goes back, that of a full disk went with the milestones. That of a closed stream now allows only its end or its absence, where an order to trim allowed any tip.
Two excuses grew. Beside a liar, a reinstated member may refuse a hold too early, as a newcomer could. And a floor is sure to count after lost disks only if no member has lied, since a liar can replace its list.

**An operator's bound** is one time for all consumers of a node, with a list of exempt ones. A bound by name would miss the case that it is for: a consumer that somebody has forgotten. It has no size, since the governors' lag has one.

## Catching up, and a wiped node

**Catching up on spare capacity.** A returning member can fetch from any neighbour that has room, and not from four. Nobody copies a backlog to a stand-in, or compacts around a kept stream.
It may also take its time, since its watermark frees the others' disks step by step. The sharing of links is a separate change.

**A recovery that does not grow with history.** [Something simpler was built](a-long-log.md), for the node's own stream only. The design was this. `CHECKPOINT` serves any height. A checkpoint is certified if a weak quorum's floors name its tip, the node's own do, or an ordinary certificate does; its seal proves the rest.
So a wiped node takes two. It verifies, votes and saves from one near the end. It serves its ledger from one at or below its cursor, and fills the stretch between forwards, and then what is left down to the floor.
Beginning near the end skips nothing, since the node's watermark passes only what it has without a gap, and its old one still holds the rest at every other member.
That needs a copy of two stretches whose first one grows, which would also end *a long log*, *short copy* and *short majority*. It needs no further change of the wire.
**It is not modelled.** A vote would no longer say that the voter has all earlier blocks, so settle first that such a voter counts as a lost disk until its gap is closed.

## What the audit found

Seed 911 of `tests/audit` ran on the code of 8150deb5, in eight parts at once, on a machine with a load above 200. It was stopped after eight minutes: two parts had ended, and six were judged as far as they had come. The first three rows have since been traced: [a former member's stream](bug-former-stream-trimmed.md), and [the unproven floor](bug-unproven-floor.md).

| promise | parts | what it showed | our guess |
| --- | --- | --- | --- |
| 33, 34 | 4, 3 | A removed member's oldest batches were gone without `close --trim`, and a reader of them was told of the end "too soon". | Such streams are now trimmed like others, and these two checks still ask for the old rule. |
| 32 | 2 | A removed member's stream was still open to a reader somewhere after two minutes. | None. |
| 10, 46 | 1 | After all but one of eight were wiped, one origin saved nothing for two minutes. A node's status gave that stream as empty, though it had delivered it. | An unproven floor. |
| 14, 19 | 5 | The clients had not finished. | The runs were cut off. |
