# A closed stream was erased while another member's ledger needed it

**Found by** an outside test of failover.

**How it showed.** After `roster close --trim`, a ledger that failed back or lost its node's disk could not read the rest of that stream.

**Cause.** The order was a floor at once. So each node kept the stream only for its own consumers, and what one ledger still needed had a single copy.
That floor also hid the voters' last one, without which an empty disk cannot begin the stream.

**Fix.** `Erasures` decides when a node takes the order. A whole copy waits for its retention, and until every member says that its consumers are through. Until then the stream is fetched like any other.
A copy that is not whole is given up once the keepers have taken the order, or nothing has come for two leases with a quorum in touch.

Both that [time-out](bug-slow-link-gave-up-a-closed-stream.md) and that [word](bug-hold-after-an-order-to-erase.md) proved wrong later, and were replaced.

**Test.** `AnOrderToErase.WaitsForAConsumerWhoseNodeThenLosesItsDisk`. Four older tests had the others erase a stream that one member's consumer held. They now suspend that member.

A tester of the fix found a new wait: a full node had skipped to the end, and the others kept the stream for its consumer for good. Such a node now counts as through: `AnOrderToErase.WaitsForNoNodeThatHasSkippedTheRest`.

**Cost.** One absent member, one stopped consumer or one liar keeps an expelled member's junk on every disk, until it is suspended. Status names it.

## What is left

- Nobody waits for a suspended member, nor for a ledger without a name. If that reads cuts, and its cursor does not name the stream, it is not told: it looks just like one that began after the erasure.
  The two requests are equal. To refuse both would stop for good every ledger that began at `cursor_after` of a later cut, which cannot name the stream. Nor can cuts keep its end, since a wiped node has no seal of that.
- A node that has no room for the rest of the stream still skips it, and tells its readers. The order must work on disks that the junk has filled.
