# B107, B85: a copy that ended below the floor stopped its stream

**Found by** a review of the trimmer, and an outside test of absences.

**How it showed.** A reinstated member got no new batch until its ledger had read the old ones, which a ledger of cuts could not. After `roster floor`, a short copy stood still for the retention. If most were short, the origin refused batches as long.

**Cause.** A copy was one unbroken stretch. So a node could keep what it held or go on from the floor, but not both.

**Fix.** A copy may have one *omission*. The store could always hold a hole, as damage. An omission is a hole that reads as trimmed, and that nobody tries to mend.
The part before it goes once the consumers have passed it, and the retention is over.

- No hash leads across it, so the node keeps only what it knows to be committed. Otherwise a later commit would make orphans readable.
- A subscriber at the omission gets `INCOMPLETE` as before, and `TRIMMED` once the first part is gone. Told `TRIMMED` at once, it might go on with the oldest batches, and read them twice.
- No format changes. The node already stored the seal of its last block before a jump. A start finds the omission as the hole below the floor that follows that block. Without that record it is damage below the floor, which is given up as before.

**Tests.** `AShortCopy.…`.

**Cost.** Below the voters' floor, an uncommitted tail now goes after two leases. Before, tentative readers had it until the consumers had passed the commit point.

## A loss that the first version caused

A tester of the fix cut a node off for two leases, or filled its disk. It then omitted batches that its peers still held below the governors' floor. Such a false stall had been harmless while the retention held the copy.
Counting only the time with room and with all in touch [was not enough](bug-omitted-behind-a-black-hole.md). Now a node omits only below the voters' floor: `ACopyThatIsCutOff.…`. A reader of new batches, which could begin before the omission, now begins behind it.

## What is left

Below the governors' floor, the node waits as before: `KnownIssueOfAShortCopy.…` and `KnownIssueOfAShortMajority.…`. Below the voters', it waits if its last block is damaged, or if it has an omission with blocks behind it already.

An outside record of 532d9437 once showed a suspended member with a wiped origin disk as `stalled` for six seconds, with a retention of five. Its readers got `INCOMPLETE`, and then `TRIMMED`. None of these conditions was found there, and it was not repeated.
