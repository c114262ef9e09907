# A standby did not take over from a node behind a closed port

**Found by** an outside test of the operator's tools.

**How it showed.** A firewall closed the first site's UDP port. That node was `no_majority`, and the second stayed `standby` for good.

**Cause.** A peer kept the incumbent's place for as long as any datagram came from it, and its challenges from spare ports still did. With the port closed only inwards, its data would too.

**Fix.** The incumbent also loses its place once it has answered at none of its addresses for a lease. To count only data would have left the second case, and to count only acknowledgements would depose a node to which a peer has nothing to say.

**Test.** `TransportTest.WelcomesASecondNodeOnceTheFirstHasAnsweredNothingForALease`.

**Cost.** A standby also takes over from a node that most voters can reach only through forwarders.
