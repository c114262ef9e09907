# Releases and keepers

**The problem.** A floor needed every member's confirmation, and no node trimmed without a floor. So one dead member made every node keep every stream: 2.5 TB an hour on each disk at the full rate, and a computed 27 GB in
`long-absence`. Only expulsion helped. Each voter also asked each member about each stream, which is voters × members × streams.

**The decision.** Four keepers of each stream hold what is unreleased, and only they hear all releases. [The rules](../docs/custody.md#trimming) are in the manual.

## Options

None of the losers was built. Their costs are counted, not measured.

| | why, or why not |
| --- | --- |
| Each node has a floor of its own, at any certified checkpoint | Starts, `Await` and the search for forks all read a floor as "nobody needs what lies below". A wiped node would have to choose among floors, and a lagging one has missed the checkpoints that it needs. |
| **One floor as before, and a private base above it** | Chosen. The floor keeps its meaning and its format, so stored ones count unchanged. A base is a whole checkpoint, so a node can still judge the next block, sign a cut and prove a fork. |
| Signed releases, and a node skips only when shown its own | Exact after a lost disk. But among a thousand it is 1,000 signatures and 4,000 checks at each node for each round of floors, and a new record. A wiped node would also stall for good once the keepers had lost that record, or its key was retired. |
| **Unsigned releases that lapse at a start** | Chosen. A node with its disk knows what it released. One without asks the keepers, whom it must trust for the data anyway. The price is But 35. |
| Certify a checkpoint as a cut is certified, as soon as it commits | Anybody could get that for any tip, so it proves nothing about the retention. It also names a configuration, which old floors do not. |
| **A voter signs what is committed, released and past its retention** | Chosen. It is the same weak quorum and the same collector. A node trims no further than the origin has proposed, so voters can still check what they sign. |
| Release as soon as the retention is over | Among three members, a new consumer would be told that it is too late for batches that all still hold. So a node releases only up to the origin's proposal. |
| Leave blocks to the keepers at once | In a healthy network the floor follows within seconds, and until then sixty copies cost nothing. So that begins when a member is away, or after a lease. |

## What it costs

For one round of floors of all streams, a node hears this many words. They are counted from the rules.

| members | before, at a voter | now |
| --- | --- | --- |
| 60 | 3,540 | about 470: 59 on each of four streams, and 4 on each other |
| 1,000 | 999,000 | about 8,000 |

A question is repeated until its answer is enough, then as now. Nothing is asked about a stream that stands still, also during an absence.
The roofline of `long-absence` is four copies of 90 s at 5 MB/s, which is 1,800 MB.

## Measured: the disks' figure is missed

`tallyrun-lab run scenarios/long-absence.toml` on a fresh 32-core machine, in turn with the same scenario without its event and with 20 s scored. Seeds 1, 2 and 3:

| | without the fault | with it |
| --- | --- | --- |
| `disk_peak_mb` | 7,674; 7,722; 7,783 | 31,845; 31,550; 32,886 |
| `site_disk_peak_mb` | 133; 134; 136 | 582; 593; 599 |
| `catch_up_s` | | 42.3; 41.3; 39.6 |
| `bystander_p99_ms` | 235; 236; 235 | 235; 236; 236 |

Only the dead member's client was refused, and there was no violation. But the disks grew by 24,000 MB, where 3,000 are allowed.

The cause was read from the code, and not confirmed by a run. All replicas share their segments, so one kept stream pins every file. The compactor waits until the disk is nearly full, and then copies 16 MB in a round.
Either it must also run, and keep pace, while a node has left blocks to the keepers, or the streams that a node keeps need segments of their own. The second copies nothing, except at a stand-in.
[We chose the first](compaction.md).

## Wrong guesses

- **"What is trimmed is free."** Every test asked which batches a node holds, and none how large its files are.
- **"A keeper's word needs no beginning."** We argued that whatever a member has trimmed is safe at four above it. That holds only while the ranking stands. A check on real processes suspended the keepers in turn, and then let them leave in turn:
  the copies went 4, 3, 2, 1, 0, and a committed batch was lost with no disk at fault. The model has one ranking, and the simulator's oracle asked who had ever held a block, so neither saw it. Now a word says where the copy begins,
  an appointed keeper fetches what it had trimmed, and a leaver waits for that.
- **"A block names the roster under which it was saved."** It names the oldest that will do. So that cannot show a floor to be older than a newcomer, and a founder could have made a wiped member skip. Only a node on its first disk takes such a floor.
- **"The keepers' word is enough to erase."** In the simulator, a node erased its side of a fork because four keepers held the other side. It now leaves to them only what it knows to be committed.
- **"An origin need not propose a floor again."** The old model had a case against exactly that: a member that lacks the floor when its other signer is removed.
- **"Only the fetching needs the keepers."** A returning member takes a revoked producer's blocks on the word of a weak quorum that holds them, and most voters no longer do. A voter that has trimmed that height now counts for the block that most keepers hold.
- **"A stand-in that has trimmed can count for a keeper that is away."** It trimmed only because four above it had those blocks, we argued. But a suspended member relies on any four, and the absent keeper need not be one.
  Once it is reinstated, the fourth of them relies on it in turn. One simulated seed in 2,000 went down to three copies just after a reinstatement. That rule is gone. Reading for the cause showed three more ways to such a circle, closed without a test:
  a base that was not yet stored, a walk that ended under a later roster, and a word from a node with an older one.
- **"A peer's last note says under which roster it has answered."** An answer can be overtaken by a note, and a rival roster has the same version. Either way the fourth and fifth rank counted on each other, and the copies went from four to three.
  KeepersAnswer.… (gone with [the keepers](watermarks.md)) showed both. Now an answer names its roster's digest, and a copy counts only under the same. A version would have mended the first case alone.
- **"Whoever lacks blocks can reach a keeper."** Repairs took only direct paths, and the members between had trimmed. Under lasting cuts, between one seed in 300 and one in 2,000 stalled. Those members could keep what a live peer lacks,
  but that does nothing for one that returns behind a cut, and a slow one would fill every disk. So after 24 attempts a request goes through a forwarder, as a control message.
- **"That `too_old` comes from skipping a signature."** It was [the stated answer](bug-h16-junk-stays.md#a-void-producers-numbers) of a wiped newcomer after a replaced roster. The oracle had never been told of it.
- A forwarder reads what it carries, so it can collect voters' signatures. That is why the origin signs a floor last, and why no node takes one on signatures alone.

## What is left

- Old batches cross at most one forwarder, four chunks to a request, and within a fortieth of the narrowest neighbour's uplink or one request a heartbeat. That rate was not measured.
- A member that catches up while a keeper is away finds only three whole copies. It keeps that stream as the fourth, so it needs the room.
- `custody/trimming` did not shrink. The all-to-all voting, the elders' word and the inheriting of releases went, but keeping, bases and the rules for taking a floor are larger.
- A successor fetches through the mender: backwards, one step at a time. Steps now grow from 1 to 16 MiB while they are quick, so 20 MB take eight. Status counts what it lacks as damaged, and after a restart so does the log. A stand-in for a dead keeper fetches nothing older than its turn.
- A member that is further behind than the retention learns of commits only when it reaches blocks that the voters still know. The origin's certified checkpoints could tell it sooner.
- Above 96 members, a node that is no hub turns to a keeper that is no hub only after fifty attempts.
- *Short copy* and *short majority* need a copy with two stretches, and *a diskful at a time* needs [an erasure within the retention](bug-h9-full-disks.md#what-is-left). They stay.
