# Proof in place of hearsay

## The problem

Custody decided what to erase, what to skip and whether to trust its own disk by [counting unsigned words](who-may-trim.md). Each failing seed had
added a case to that count, and each case had opened the next hole. At c2b03ca one member, with nothing but its own key, did all this to real nodes:

| it | because |
| --- | --- |
| had two ledgers read different payments, with no alarm | only the last signature of a run of blocks was checked |
| erased its stream everywhere, inside the retention | joiners doubted their copies, and doubters jumped on fewer words |
| stranded a node with a second valid signature on one block | the chain hashed the signature, and the proof of a fork ignored it |
| stopped every idle node with one heartbeat | a node doubted its disk on an unproven "I have promised you more" |

The rule now: **a node erases, skips, halts or doubts only on evidence that it can check by itself.** The stories `FalseSeal.…`,
`FalseCheckpoint.ErasesNothingAtMembersThatJoinedLaterWhileTheFounderIsAway` and `Liar.CannotStopANodeThatHasSavedNothingYet` fail on c2b03ca, told in its wire format.

Gone are the gap queries with their four kinds of answer and three rules for jumping, the plausibility bound, the count of outbids, the list of
replicas in doubt, the unproven doubt, and the search by halves for a bad signature. Mending needed no change: it keeps only bytes whose hash, which covers the
signature, is that of a block that was checked when it first came.

## What a floor costs

A floor is f + 1 signatures on one checkpoint: 1.6 kB and twenty checks among sixty, for every node and every stream. The options:

- **One signature for many streams.** A voter signs the list of all that it endorses. That saves checks, but to prove one stream's floor a node
  needs twenty lists of sixty hashes, 38 kB, or twenty Merkle paths, 4 kB on top of the signatures. And the voters must happen to list the same checkpoints. Not built.
- **One bundle that all sign.** It needs somebody to make the bundle, and one stream that a voter refuses spoils it. Not built.
- **One floor for each stream, as seldom as it must be.** A stream gets one when it has grown by 4 MiB, against which 1.6 kB is nothing. A slower one
  waits for half as many heartbeats as there are members, so a node handles two floors in a heartbeat whatever the size. With the default retention there is one in ninety minutes.

Sixty engines on simulated disks, 10 ms apart, each saving one small batch a second, over 30 s. All that a node sends:

| retention | c2b03ca | with floors | a replica keeps a batch for |
| --- | --- | --- | --- |
| 24 h, so no floor at all | 34.4 kB/s | 40.1 kB/s | |
| 10 s, as in the lab | 41.7 kB/s | 61.2 kB/s | 13.5 s before, 16.7 s now |

The first row's 5.7 kB/s are the attestations and the mark in each note. On a 1 Gbit/s uplink the second row's difference is 0.02%; on the lab's smallest, at 1/50, it is 0.8%.

The origin collects the signatures. So a dead origin's stream is no longer trimmed, which costs nothing: a dead member holds back every other stream anyway.

## Smaller choices

- **A signature on the attestation, not a MAC.** Only its owner checks it, so sixteen bytes would do. But the commonest reason to start from a backup is a lost
  machine, and then the key may be new too. Seventy bytes in every heartbeat would be half as much control traffic again, so it rides once on each rise of the counter.
- **Salted tags in confirmations.** Eight bytes of a hash do not bind a hostile origin, which can grind two blocks that agree in them. Thirty-two would make the
  confirmations the largest cost of all. Eight bytes of a hash that the *sender* salts cannot be ground in advance. A note's `held` has the plain eight, since the origin itself checks it.
- **An answer that names too much is silence.** A peer could hold up a start by naming a roster, a tail or a checkpoint that did not exist, and each had its own
  line in status and its own waiver. Now an answer counts once the node has all that it names. An ordinary start goes on without the liar, as without any absent member.
- **A node gives up its own log only for a later incarnation.** It used to yield to any block that contradicted it, so an old block played back could cost a recovering node its last batches.

## Wrong guesses

- *A majority's word that the roster is current is enough to judge a floor.* Among four to seven, f + 1 stolen keys and the node itself are a majority. A node now waits
  for all its peers, or for two leases in which a newer roster can reach it.
- *Holders can add their signatures when somebody asks.* Among three, a floor signed by A and B, then A removed, then C's disk lost: one wipe, and only B's is left.
  Holders now collect each other's as soon as a change of roster leaves too few.
- *Who has not confirmed is who holds trimming back.* An origin can keep its proposal from one member, and have it blamed. Letting that member say so let a liar get every origin named beside itself. A voter now asks it about the block's hash instead.
- *A peer can keep whichever attestation has the highest counter, unchecked.* One garbled note then kept its author from renewing its lease for ever. It is checked where it stands in another's way.

The first two were found by reading the design against [the model](../model), and the others by the engine's stories.

A review that set out to break the promises then found these faults that the simulator had passed, each now a story:

- The voters vouched for a revoked producer's block [by its offset](binding-a-revocation.md).
- All peers shared one ration of disk reads, so two liars of seven used it up, and no fork was ever found. Each peer now has its own.
- While an origin was silent, one liar could lower its stream's fence again and again. It now only rises.
- A node attested how *many* consumers it had, so after a wipe any new name released the hold of a lost one. It now attests which.
- A reply could be longer than its question, and so than a message may be. That aborted any node.
- Damage below a floor cost a late consumer all batches up to the floor, where those up to the damage will do.
- A checkpoint could be padded by repeating a producer, until no honest copy of the floor could be fetched. It now has one encoding.

A second review, of those fixes, found more. A first start did not wait for the roster, so a newcomer took a thief's block and then vouched for it. Nobody checked the seal in a
floor. Replies to short questions could fill an uplink. A removed member's last note kept its stream fenced off. And blame for trimming cannot be proven at all: an origin can starve a
member of its stream, and a member can confirm to some voters only. So status now says who holds back *which* stream.

One more came from the lab. *Every jump waits a lease for the gap.* A wiped node among twelve then fetched nothing for 8 s of the 20.6 that it took to catch up,
although every holder had trimmed. A node that holds no block of a stream has nothing to compare or to lose, and now jumps at once.
