# Saving before the log is back

## The problem

A wiped node fetched its whole log before it saved: 3.5 s with 28 s of history, and 15.6 s with 206 s. A day's would have taken hours.
To go on it needs only its stream's end, its producers' numbers, and the receipts that clients may still ask for.

## The rule

> An empty log goes on from a recent checkpoint that a weak quorum has committed. What lies before is a hole, and is mended like damage. Until then the node leads its stream, but does not vote on it.

The store could already hold a stream with a hole, the mender fills one backwards by hashes, and readers wait at one. So no format changes, and release 0.5.0 mends such a log too.
Backwards is also the right order, since the ledger's cursor is near the end.

It is safe because a start relies on tips, and never on old blocks: the promises in the epoch block name tips, and the checkpoint's seal proves the producers' numbers.
The old blocks are committed, so a quorum has had them. The node's disk counts as lost until it has them again, as it does while it lacks any other stream.

## Options

| where to begin | why not |
| --- | --- |
| [A copy of two stretches](watermarks.md#catching-up-and-a-wiped-node), for every stream | Every note, vote and watermark says "all up to here". It needs a new disk format and a model. Not built. |
| The voters' floor | It stands still while anybody is away, and is a retention old at best. |
| The checkpoints that are noted for watermarks | They are up to a 32nd of the history apart, which still grows with it. |
| The very end, which every holder has at hand | No receipts, so every batch in flight would get `already_saved`. And it may be an orphan: a hole before one may have no holder. |
| Any holder's latest snapshot | No two have the same, and a seal proves neither offset nor sequence. |
| **Every 128th block, if it is 128 behind the commit point** | Chosen. It costs a holder four checkpoints of each stream, in memory. |

## Figures

Real nodes in the lab, on a machine whose cores were all busy with other work, one run each. Each figure runs from the restart to the first receipt.

| | before, on a quiet machine | now |
| --- | --- | --- |
| eight members, 28 s of history | 3.5 s | 2.8 s |
| 206 s of history | 15.6 s | 2.9 s |
| sixty at 70% load, 39 s of history, with others down; a quiet machine | | at most 2.9 s |

We ended the second run before the node had the other streams back. In both small runs a second went on keys and offers, and one or one and a half on the last blocks.

In the fault simulator footholds are one to four blocks apart, and 64 of 400 seeds took the shortcut. No rule or excuse of the oracle changed.

## What we nearly got wrong

- *Fetch from the beginning meanwhile, and skip later.* The first blocks may come from a member that holds orphans, and no hash would lead back to those. So the log stays empty for up to a lease, if some voter has made an offer.
- *The rest of the start can go on while it waits.* The second for others' tails would then have run out before the stream was open.
- *Skip before the floor is known.* The hole would reach below it, and readers would wait there for a lease to be told `TRIMMED`.

## What is left

- The other streams are still fetched from their floors on, so the ledger of a wiped node waits for all that lies before its cursor.
- Footholds are not stored. If two thirds of the voters have restarted since the origin's last 256 blocks, it fetches its whole log. So does one whose producers' numbers take over 2 MB divided by the members.
- A restored backup fetches all that came after it.
- 256 blocks of 16 MB are 4 GB.
- Not modelled. An abstaining voter is a silent one, which the models have.
