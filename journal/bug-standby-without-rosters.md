# A standby never got a roster

**Found by** an outside test of the operator's tools.

**How it showed.** After the other members had rotated their keys, a standby could talk to none of them. It no longer named the node in service. A first node that was restarted for a failback stayed `starting`, and advised `declare-current` on an old disk.

**Cause.** Rosters travel under datagram keys, and a node that is turned away gets none. Briefings went only to a node that a peer had dialled, and peers dial nobody while they hear the incumbent.

**Fix.** A listener that gives an outdated caller no keys briefs it at its own address. A caller that refuses the listener's key stays nameless, so the listener briefs the standby that is listed at the caller's address. Both need a peer whose address the caller still knows, so every node also briefs its member's other addresses, every five seconds.

**Tests.** `CallingStandby.…`, `Standby.IsBriefedByItsMembersOtherNode`.

**Cost.** One short TLS connection in five seconds to each of a member's other addresses.

## What is left

A node that was down while all its peers moved, and that its member's other node cannot reach, needs a new roster file. Otherwise it gets the rosters only when the other node stops.
