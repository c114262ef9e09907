# B116: narrow members' large batches reached no ledger for minutes

**Found by** an outside test under stress. At 256 MB, four members behind 8 Mbit/s saved one batch of 16 MiB each, while three wide ones saved such batches too. After 130 s, three of the four had reached no ledger.

**Cause.** Large blocks [line up](bug-h5-large-batches.md), and a place was good for twice the time of the origin's *own* block. That assumes that those ahead speed up with the shares that they are lent, which a narrow uplink cannot.
So all lost patience and sent at once. Receivers had room for one block, dropped the rest, and fetched them from the narrow origins one by one.

**Fix.** A place is also good for twice the time that those ahead need on their own uplinks. As before, an origin waits only while it keeps its part of the receiver floor.
All four batches then came in 78 and 83 s in two runs, where their uplinks need 67 one after the other. No member dropped over 3 MB, where each had dropped over 200.

We also tried to lengthen a receiver's terms by the origin's uplink. In the flow simulator that changed nothing, alone or on top of this fix.

**Test.** `LiningUp.WaitsForNarrowUplinksAsLongAsTheyNeedButNotBelowTheFloor`.

**Cost.** At the least memory, wide members' large batches wait behind the narrow ones, here for up to a minute. A liar that claims a place and a narrow uplink can make large blocks wait down to the floor, as one that claims a narrow downlink could already.

## Fetched in vain

A node's own block takes the allowance that others' largest blocks need in order to end. Meanwhile the node asked for those, and dropped them. Once its memory is short, it now asks only for a block that could end.
The test is `SmallReassembler.FetchesNothingInVainWhileNoBlockCanEnd`, which was an expected failure.
