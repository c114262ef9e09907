# The short rewind cannot be closed for free

This is the earlier design. It took the wrong way out: [a start now waits](bug-l1-old-disk.md), unless it can prove that its disk is the last.

## The problem

A node cannot tell by itself that its disk was rewound. The starting design has it ask a majority, and names one hole: a
very short rewind while every holder of the lost tail is cut off. We were to close it if we could.

## Why we cannot

Take an origin O and a member P, both cut off from the rest. In run A, O's disk is copied, O saves block *b*, P delivers it,
and O is restarted on the copy. In run B, O just crashes at the moment of the copy. In both, O is then joined to the
majority and P stays away. O's disk is the same, and so is all that the majority has heard. In B, O must go on, for a
restart may not wait for a minority. So it goes on in A too, and uses *b*'s sequence again.

Each way out gives up one of the premises.

| way out | price | taken |
| --- | --- | --- |
| Nobody delivers a block until a majority has heard of it | a further one-way delay or more on every batch, and all-to-all acknowledgements, against a budget of two round trips | no; a client can wait for *held by a majority* |
| A restart waits for everyone | one absent member stops a restarted node | as the setting `restart_needs_everyone` |
| Skip sequences at each start | gaps, and P still has a block that nobody else will | no |
| A counter outside the disk, such as a TPM's | raised before every forwarding, which such counters are not made for | no |

None of these was built and timed except the setting; the prices are reasoned.

## A second hole that the design missed

The design assumed that the majority which renews the lease meets the majority which answers. They do, but with an odd
number of members they may meet only in the origin, the one witness that is in doubt. With three members: O works with P
for a day while Q is cut off, is rewound by a day, and is answered by Q alone. The same two runs look alike, so this rewind
need not be short. Requiring one more peer for either quorum would stop a network of three when one member is down. We
kept availability, and wait a whole lease instead of one exchange when exactly half of the peers have answered.

## How the rest is narrowed

- Any answer that shows a higher counter, a longer stream or a later incarnation is enough, from whomever.
- A start waits for every member that is known to be alive, for up to a lease.
- It saves only after a majority has synced this very start, so a quick restart does not widen the hole.
- A late answer that shows a longer stream reopens the start, if nothing has been saved since.
- Otherwise the holder and the origin compare blocks, and the two seals go to every member, which halts the stream.

`ShortRewind` in `src/engine/fork_test.cpp` plays the hole with each of its three endings.

## Wrong guesses

- *A fence can simply hold until the new incarnation speaks.* Then an origin that dies while starting leaves members with
  different ends for ever. A fence now gives way, after a lease of silence, to what another member has synced, and the
  origin counts only answers younger than half of that.
- *An old disk is a prefix of the truth.* It may end in blocks that were never forwarded and that a later start did
  without. A recovering node now checks every answer against its chain, and gives up its own log once if they differ.
- *A commit is safe once it is on disk.* The simulator wiped a node just after a consumer's first commit, and rewound one
  by 0.35 s. Everyone answered, nobody knew better, and the ledger got batches twice. A commit is now confirmed only when
  a majority has synced a later value of the counter.
- *Checkpoints can be stored at leisure, beside the origin log.* The simulator found streams that were intact but
  trimmed, with the last copy of their checkpoint lost, so that their origin could never recover. A checkpoint is now stored
  before it is used, on the disk of the stream that it trims.
- *Comparing blocks finds every fork.* Not if the others have trimmed that height. A checkpoint now carries its block's seal,
  and a later incarnation at a lower height is proof too.
