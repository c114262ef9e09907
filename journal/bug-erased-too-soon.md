# A closed stream was erased while another member's ledger needed it

**Found by** an outside test of failover.

**How it showed.** After `roster close --trim`, a ledger that failed back or lost its node's disk could not read the rest of that stream.

**Cause.** The order was a floor at once. So each node kept the stream only for its own consumers, and what one ledger still needed had a single copy.
That floor also hid the voters' last one, without which an empty disk cannot begin the stream.

**Fix.** `Erasures` decides when a node takes the order. A whole copy waits for its retention, and until every member says that its consumers are through. Until then the stream is fetched like any other.
A copy that is not whole is given up once the keepers have taken the order, or nothing has come for two leases with a quorum in touch.

Both that [time-out](bug-slow-link-gave-up-a-closed-stream.md) and that [word](bug-hold-after-an-order-to-erase.md) proved wrong later, and were replaced.

**Test.** `AnOrderToErase.WaitsForAConsumerWhoseNodeThenLosesItsDisk`. Four older tests had the others erase a stream that one member's consumer held. They now suspend that member.

A tester of the fix found a new wait: a full node had skipped to the end, and the others kept the stream for its consumer for good. Such a node counts as through. Later, [it ceased to skip](bug-slow-link-gave-up-a-closed-stream.md#nobody-skips-what-a-member-may-have).

**Cost.** One absent member, one stopped consumer or one liar keeps an expelled member's junk on every disk, until it is suspended. Status names it.

## A ledger that had read none of it

Nobody waits for a suspended member, nor for a ledger without a name. If that read cuts, and its cursor did not name the stream, it was not told. It looked just like a ledger that began after the erasure, since cuts left an erased stream out.

| option | why not |
| --- | --- |
| Refuse both. | It stops every ledger that began at `cursor_after` of a later cut, which cannot name the stream. |
| Have the libraries name every member at 1. | A member may be admitted, save and be erased between two cuts. |
| Mark new cursors with a flag. | It helps no program that is written already. |

**Fix.** Cuts go on naming the stream's end, as they do for any stream that is trimmed whole. Then `cursor_after` names it, and whoever has not read it gets `OUT_OF_RANGE`. No client changes.
We had ruled that out, since a wiped node has no seal of the end. But the roster has its hash, so any peer can supply it. Each node keeps it in `custody`.

**Test.** `Commits.ALedgerOfCutsIsToldOfAnErasedStreamThatItsCursorDoesNotName`, which also replaces every disk.

**Cost.** Some 230 bytes in every cut, as for any former member. A node with a new disk leaves the stream out until a peer has answered. A ledger that begins at such a cut is refused later, until its cursor names the end.

Of a stream that an earlier release has erased everywhere, no seal is left. It stays out of cuts, and only a cursor that names it is refused.
