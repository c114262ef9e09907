# Making a revocation bind

## The problem

A block names the roster under which its producers are judged, so that [all members judge it alike](valid-batches.md), whenever they do. But the origin chooses that
roster. A thief with the node's key and a producer's went on naming the version before the revocation, and four real nodes delivered its payment 15 s after they all had the new one.

No block shows when it was signed. An honest origin that saved a batch, was cut off at once, and comes back after the revocation sends the very bytes that a thief would.
So no rule can both refuse every thief and deliver every saved batch. The question is only who decides the doubtful case.

## The options

- **The revocation names a last height.** All judge alike. But signing takes hours, during which an honest origin goes on saving that producer's
  batches. They would be delivered first, and be invalid afterwards, and every later joiner would stop there. Not built.
- **Drop the revoked batches, and deliver the rest.** It makes gaps, and different ones at different members. Not built.
- **A few leases of grace, then the voters, then the governors.** Built.

An origin's lease is no longer renewed by peers with a newer roster, so an honest one stops within a lease of a majority having it. A node takes such blocks for three leases after it
last heard a majority without that roster. Later it takes one only if a weak quorum says that it has that very block, since one of them then took it in time. That is how a wiped
member gets the old history. Otherwise the stream stops, and the log names `tallyrun roster ratify`.

## What was easy to get wrong

- The grace must not run from when *this node* gets the roster. Any member that had been down would open the door again, and among four its word is enough for all.
- For the same reason a node that starts takes no blocks until a majority has said that its roster is current, or for a lease. The thief could outlast that by offering a roster and
  dripping it, so another holder is now asked every second. Waiting without limit was tried, and broke the promise that a node delivers without the newest roster.
- The voters must vouch for a hash. At first they said only how far they had synced, and then any true history vouched for a false one of that length. One question covers
  all the blocks that wait, so that old history does not take a round trip each.
- The grace belongs to one version. A later, unrelated roster must not renew it.

The first three `Revocation` stories fail on c2b03ca.

## The price

Members may now judge one block differently: those who got it in time have delivered it, and if they are too few, the others wait for the governors. And
where lost disks leave only the origin's copy of a revoked producer's old batches, healing needs the governors, though the data is there.
