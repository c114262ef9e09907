# Stricter checkers

All of CI passed on 0.6.0 with 67 bugs that outside tests found in an hour. This is what has been tightened since, and what was tried.

## The order in three seeds of ten

No seed of CI's 2,000 drew the order. Three in ten now do, and a seed takes 1.0 s of processor time where it took about 0.8.
A seed that fails for an open bug is listed in `sim/fault/known_failures.cpp`, and must fail in the listed words. So the list cannot hide another failure, nor outlive its bug.

## The lab judges trimming

Sixty members erased nothing for minutes, and the lab said "No violations". It now compares each disk at the end with what its site has read within the retention and the promised lag.
The allowances are generous, so that only a store that has stopped trimming breaks the rule. A run of 50 s, as `five-continents` is by default, is too short for it: give it `--measure 150`.

## Tried, and taken back: a first node that never heard of the second

The oracle counts such a node as a liar, which excuses the whole seed. Without that excuse, seeds 806 and 966 break "a node catches up before it votes".
In both, the first node comes back with its mark while seven or eight other disks are wiped, and is taken for intact. That is no bug of the product: it doubts a mark only if the roster lists a second address, and the simulated rosters list none.
The excuse can go once the simulator draws such addresses, and its model of who can catch up knows them.

## Checks that changed with B191

The longest lag now passes a node's own consumers, and ends the wait for "all". Two checks had demanded the old behaviour. A second reader found both replacements too loose.

- "All" may leave out a member only for blocks after the last that it has held. As first written, a member that was passed once was excused for good.
- A lag in bytes excused erasing any block past the retention, once the network's backlog was over the limit. Now that member must itself have kept more than the limit past the retention, without the older blocks of the same stream.

The same reading found that `ClosedJunk.IsErasedWhichever…` may no longer cover a node that keeps a rival block to the end. That is left.

## A clause that no node can keep

`orphans.cpp` forbids leaving a fork's branch that a quorum *might* have committed. Seed 422 broke it on one build, though every member had said that it committed nothing there. The clause is unchanged, and the seed passes only because its run has shifted. [By reading, the clause is too strict](bug-b173-order-beside-a-fork.md#seed-422).

## Not done

Clients that know two nodes, members without a vote, small disks beside the order, seeds of sixty members, the latch of "beyond the bound", and the lab's rule for pauses.

## A test that passed by chance

`HostileMember.IsNamedForAltering` failed at 262f7eae. Its culprit altered 1,880 chunks as a relay, and was charged with false chunks, but nobody asked it for a repair. Only a false repair is proof, since a relay's origin may have lied.
Whether anybody asks is chance: with the dice 1 to 30, the test passed 27 times at ddfdbda8, and 28 times at 262f7eae. Which change moved the run of its own dice was not traced.

Two tests replace it, with the same dice, and each passes with all thirty at both commits. One keeps the workload, and demands that the culprit alone is charged with false chunks, and nobody else is named.
In the other a member needs repairs and the culprit is nearest, and it must be named. So a member that alters only what it relays can escape being `suspect`. Asking it for a repair on purpose would close that.
