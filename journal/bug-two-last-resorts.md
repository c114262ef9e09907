# Two last resorts could split a network in silence

**Found by** [a second reading of replaced tests](breaking-failover-and-freezes.md#a-second-reading-of-the-replaced-tests).

**How it showed.** Two sides each took a last resort, removed the other, and had its streams erased. Both went on, and neither reported a conflict after the heal.

**Cause.** A former member whose stream was trimmed got no more keys, and no more calls.

**Fix.** One that a last resort has removed gets both until its keys are retired too. Nothing can prevent the split itself, since a last resort exists to do without a quorum.

**Test.** `TwoLastResorts.…`, with erased streams. It has no transport, so it does not cover the keys.

**Cost.** Such a member can fetch the rosters for longer, and is dialled once in a lease. `roster retire-keys` ends that.
