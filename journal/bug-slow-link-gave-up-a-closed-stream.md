# A slow link had a closed stream erased before a ledger had read it

**Found by** an outside test of the core.

**How it showed.** After `roster close --trim`, a node lost its replicas while its consumer still needed the stream. It fetched slowly, skipped to the end, and so counted as through. Every other node then erased the stream.

**Cause.** `Erasures` had a time-out of its own, with [the trimmer's mistake](bug-empty-copy-skipped-below-a-floor.md).

**Fix.** The same rule. While a consumer needs the stream and a peer says that it has it whole, the node waits. Only a node that cannot store it still skips, since the order must work on disks that junk has filled.

A tester of the fix found the loss again while the node lacked a new roster: answers under another roster did not count. They do now.

**Test.** `AnOrderToErase.WaitsForAConsumerWhoseNodeFetchesSlowly`, which fails without the fix.

## Nobody skips what a member may have

That fix left two exceptions, a node without room and a node without a consumer. A test for the first showed a third: a node skipped while all four keepers were away, since the rest of the quorum had trimmed the stream.

Now there is one rule. A node skips only when every member that is not suspended is in touch, and none has had the rest for two leases. Or else the keepers have all erased it, which they do without it only if it is suspended.

Waiting alone would bring back [junk that stays on every disk](bug-erased-too-soon.md). So a node also releases the part that it holds. A full one erases what all have released, and fetches more. Whole copies stay whole, since no floor follows from which a wiped node could begin.
The former origin's last proposal had stopped every such trim at its own height, which the second test below showed.

**Tests.** These fail without the rule: `AnUnreadStreamToErase.PassesThroughADiskThatHoldsLessThanHalfOfIt`, `AnUnreadStreamToErase.IsAwaitedWhileAllItsHoldersAreAway`, `AnOrderToErase.WaitsForANodeThatGetsRoomLate` and `AnOrderToErase.WaitsForASlowNodeWithoutConsumers`.
An older test demanded the loss: that the others erase a stream which a full node's consumer needs. `AnOrderToErase.WaitsForNoFullNodeThatIsSuspended` asserts the same once that member is suspended.

**Cost.** A full member holds the erasure up for a retention for each diskful that it lacks. One that has no room for a single block, or whose ledger reads cuts and lacks room for the whole rest, holds it up until it gets room or is suspended. Status names it.

## A wait that this rule caused

The audit found it (`run --seed 7305 --members 6 --part 5 6`, promise 15). A node is wiped while another member is away. It then waits for a stream that all erased long ago, and says `INCOMPLETE`, until that member returns. 02578b0a gave the end at once. Nothing is lost, and other streams go on.

`Erasures::may_take_order` waits while anybody is away, since that member may have the rest. But a member that has carried out the order shows that all had released the stream, so a weak quorum's word would do. That is not built. **Test.** `AnUnreadStreamToErase.EndsAtAWipedNodeThoughAMemberIsAway` is expected to fail.

The same round broke promise 33 by a fault of the checker, which rejects a trim that promise 34 allows. Promises 5 and 68 broke at a load of about 200, probably because the recorder was starved; that is not proven. A second round of all 78 episodes with other seeds kept all 59 promises.
