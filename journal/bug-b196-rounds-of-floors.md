# B196: a wiped node waited for rounds of floors

**Found by** outside tests of 0.6.0.

**How it showed.** In a small network that trims, one wipe in ten left the node without one stream for one or more rounds: by default, for hours.

**Cause.** Among three voters, [another fix](bug-unproven-floor.md#three-more-ways-to-lack-a-proof) has ended it. Among four, the node needs a weak quorum that names one tip, and a holder of its checkpoint. A voter named the floor that it had taken only in its next list, and made a checkpoint that it was asked for only after an eighth of the retention.

**Fix.** A node's notes say when it waits for a floor. While any does, rounds are as short as the network can afford, whatever the retention. A checkpoint that is asked for is made after two rounds.

**Test.** `AWipedNode.WaitsForNoRoundOfFloors`.

**Cost.** A liar can keep the rounds short, at the cost that a short retention has anyway.
