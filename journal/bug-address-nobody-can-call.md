# A proposal took `0.0.0.0`, or port 0, for a member's address

**Found by** an outside test of the operator's commands.

**Cause.** Only an address's form was checked, and that no other member had it.

**Fix.** An address that is new for a member must be one that a peer can call. Rosters in force are not judged again.

**Test.** `NewAddress.IsOneThatPeersCanCall`.
