# After a revocation, an origin never saved again

**Found by** the fault simulator: seed 112053 of a build between commits.

**How it showed.** A member was cut off for a second while one of its producers was revoked. It dropped its blocks beyond the boundary, and began a new epoch. Only one of fifteen peers stored the epoch block, so it stayed `starting`.

**Cause.** The peers held part of a dropped block, which nobody could complete. They give such a part up when its origin says that the stream ends inside it. But the end in a node's heartbeats never fell while its process ran, so it went on naming the dropped blocks.

**Fix.** When a block is published below that end, the end falls to it, and what still waits to be sent of the old history is dropped.

**A wrong guess.** We first had the peers begin anew when a start settles. Its test passed without that, which led to the cause.

**Test.** `OneRelay.TheStreamsEndFallsWhenItGoesOnFromAnEarlierPlace`. It shows the cause; no test shows the whole story. **Cost.** None.
