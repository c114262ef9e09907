# H14: one liar of five pinned every uplink

**Found by** the outside review of 88358b7.

**How it showed.** A member answered each probe four times, and told of losses. Every honest uplink fell to 0.2 Mbit/s, and stayed there.

**Cause.** Three probe peers should outvote one liar, but `UplinkGauge` counted echoes. A path forgets what it has echoed when its peer claims to have restarted,
and a peer that had not been asked counted too.

**Fix.** A round knows whom it asked, and takes one answer from each. The liar could also have joined one honest peer's single loss with a thousand of its own, so
a peer's losses count for at most eight times those of the others.

**Tests.** `Uplink.CountsPeersAndNotEchoes`, `Uplink.DoesNotLetOneProbePeerMakeAFloodOfAnothersSingleLoss`.

**Cost.** None measured apart from [H6](bug-h6-unused-uplinks.md). No format changed.
