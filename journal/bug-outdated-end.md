# A wiped node believed the end of a stream in its old roster

**Found by** a tester of the clients, on real processes.

**How it showed.** The governors moved the end of a closed stream on, and a node delivered the batches up to there. It was wiped, and started from a roster file with the first end. Until it had fetched the roster,
`Fetch` said `NOT_FOUND` of a batch that it had delivered, and a running subscriber got `OTHER_HISTORY` (P21, P24).

**Cause.** An end counted from the moment of the start, although it is only as new as the roster.

**Fix.** After a start a node tells of no end until it knows that its roster is the newest: all peers say so, or a majority does and its start has settled or two leases have passed.
Until then readers wait there, and `Fetch` says "cannot say yet".

**Test.** `Departure.AWipedMemberDoesNotBelieveTheEndInItsOldRoster`.

**Cost.** At a node that starts without a majority, the readers of a closed stream get all of it, but are not told that it has ended. A removed member's own node, which hears nobody, still goes by the roster that it has.
