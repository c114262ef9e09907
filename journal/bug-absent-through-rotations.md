# A member that was away while all its peers rotated their keys was locked out

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One of three members was stopped. The others rotated their keys as documented, and every command succeeded. The first came back, and stayed at roster 1 for good,
while status advised waiving both peers. That breaks P40 and P20. Peers that have all been replaced by newcomers do the same.

**Cause.** Rosters travelled only inside sessions, and a session needs a key that the other side's roster lists. [H1](bug-h1-rotation-lock-out.md) had mended only the case in which the old key still exists.

**Fix.** Rosters prove themselves, so they need no known sender. A node whose key is refused [briefs](../docs/wire-format.md#briefings) that peer on a second connection, and the peer checks the steps as it would any member's.
The side with the newer roster calls, since only it knows where the other is. Keeping old keys until everyone has the new one would have let one absent member stop a rotation.

**Tests.** `Rotating/AbsentMember.GetsTheRostersThoughItKnowsNoPeersKeyAnyMore`, and `Briefing.…`.

**Cost.** A new exchange on the port for keys. Whoever knows the network's id can learn a node's roster version and digest, and make it hold and check up to 4 MiB every five seconds.
By taking every turn, such a caller can delay a briefing for as long as it goes on; the roster's file and a SIGHUP then still help.
