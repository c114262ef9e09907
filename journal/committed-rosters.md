# Rosters that the voters commit

## The problem

A roster took effect at each node as soon as that node saw the governors' signatures. So two successors of one roster could both be in force, and custody had to undo the loser:
fetch again what it had trimmed, readmit whom it had removed, and tell apart producers to which it had given one id. That took `roster overrule`, special cases in nine parts of custody, and about sixty tests.
One wrong answer remained: in [silent rivals](bug-silent-rivals.md), two halves removed each other and both went on.

## The options

No speed is at stake, so they were compared on paper, and only the last was built.

| option | why not |
| --- | --- |
| Rosters as one more stream, with epoch blocks | Every part of custody takes a stream for a member's: its key signs the blocks, it ranks first among the keepers, and the roster says how to verify it. A roster must also reach a node that can exchange no datagram yet. |
| One phase: each voter signs the first successor that it sees | Two against two never ends. Letting a voter change its mind is `BUG_ONE_PHASE` in the model, which commits both. |
| Take a roster once a weak quorum says that it follows it | It needs no new format, but proves nothing to a member that was away while the voters or their keys changed. |
| **Two phases for each entry, with the signatures kept** | Chosen. |

Each entry is a single decision, as in PBFT or Tendermint, and `quorum/ballot.h` has its three rules. The price is 65 bytes for each voter of a quorum: 2.6 kB a version among sixty.

Three things made it small:

- **Nothing is handed over.** The next entry's vote begins blank, so new voters need only the chain. Votes are still counted in the joint configuration: a wiped node may have caught up with the old voters alone, and only a quorum of those is sure to know of its start.
- **It has no recovery of its own.** Each answer to a start carries four numbers: the log's version and decisions, the last round voted in, and the lock. A node that is not intact drops an answer until it has come as far. So it is current on the roster log once enough voters have answered, and crash vectors cancel its old votes as they do for blocks.
- **The proof lies outside the digest.** Governors sign what they signed before, and old chains are unchanged. The voters' own decisions hang on a version in the same way, so they outdate no proposal.

## Rosters without a vote

Old chains have no proofs, and nor has a last resort. One rule serves both: such a roster's own voters sign that they follow it, and that is its proof.
The design had every operator install a last resort by hand. Here a quorum of its voters' operators do, and the rest follow. Among a thousand members that is eleven people, and removed members hear of their removal.
Installing by hand protects no ledger any better, since a node halts a stream rather than give up a commit.

A last resort is marked by a skipped version, as an overruling was. So it needs no new format or feature level, and always took the recovery quorum.

An empty disk must trust its file. A file of this release always has the key `votes`, even if that is empty. Only a file without it is taken whole.

## What was checked

`model/rosters.pml` is safe in four cases of up to 6.4 million states, and each of nine broken rules commits both rivals. Four voters with two rounds and a lost disk did not finish in 110 s, so that case has one round.
The model has no leaders. `Ballot.CommitsExactlyOneRivalWhateverTheLiarsSay` checks progress beside two liars of seven that equivocate and hide locks.
In the fault simulator every roster now goes through the vote. Its oracle has lost three excuses for void rosters, and demands one chain of rosters. Two planted bugs, no vote and one voter too few, break that in 5 and 20 of 40 seeds.

## Wrong guesses

- The first version counted the votes before it spoke. A voter whose own prevote completed the lock then sent that prevote only with its precommit, a sync later. A test that dropped precommits showed it.
- `KEY.signed` and `replaces` looked needless, and were deleted. But `sign` has promised to refuse a second successor, and nothing here needs to break that. They are back.
- Forgetting an entry's votes when the entry takes effect would lose both, if every voter lost power before the roster was stored. A voter moves on only once a disk has the entry.
- Two seeds of 500 failed because the storm counted newcomers that were not yet admitted, and so made a liar of one voter in two. The bound now holds for each roster that is still to be voted under.
- A voter first had to be current on some stream. Among two or three members a wiped one can find a gap in every stream, and then could not vote for the roster that gives those gaps up. The answers are now counted by themselves.
- Status called a handover over before its end was stored. A voter that lost power just then needed the old voters again.
- A last resort left the removed voters' seats empty, as any removal does. With one of four down, dropping a fifth that had never started then needed all four. Such a seat now lowers the old quorum, as far as every quorum still has one of the rest.

## What got worse

- A change needs a quorum of voters that have caught up. Among two members, removing a dead one is a last resort.
- A newcomer, or a member with a new key, cannot start from a file that `apply --offline` wrote. A member that has already moved cannot bring its new address itself.
- Release 0.1 cannot read a roster file that has `votes`.
- A liar can keep a voter's signature from before a lost disk. So beside a liar, all disks lost during one undecided vote count as faulty together.
- If a quorum loses its disks and forgets that a handover has ended, it takes a last resort to change the voters again.
- Two last resorts can still split a network. Nodes [report that](bug-two-last-resorts.md).
