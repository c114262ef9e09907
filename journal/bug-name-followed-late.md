# A node that moved before its DNS name stayed cut off

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node started at a new IP address ten seconds before its name followed. 330 s later it still heard nobody, no node had logged anything, and `doctor` passed (P2, P66).

**Cause.** Its dials succeeded, and each peer took the session's address from the name as it then was. The peers could open all that came, so nobody had a reason to dial before the keys grew old.

**Fix.** A node looks up the names of the peers that it has exchanged keys with, in turn, and renews a session that sends where the name no longer leads.
We did not redial after silence: in a large network, many sessions rightly carry datagrams only one way. `doctor` also warns if the node listens on another port than the roster's.

**Tests.** `TransportTest.FollowsANameThatMovesOnlyAfterItsMemberHasCalled`, `Doctor.WarnsOfAPortThatIsNotTheRosters`.

**Cost.** A look-up for each such peer every 10 s, and ten a second at most, so a round takes 100 s among a thousand. A name that answers with other addresses each time costs a key exchange each time.
