# A node answered before it had caught up

**Found by** outside tests of the clients, of commits, and of the manual's admitted limits.

| how it showed | test |
| --- | --- |
| After a lost disk, "new" replayed the whole history. Without peers, "new" and "oldest" got `TRIMMED`. | `ANewReader.…`, `Opening.…` |
| During a restart, `Seek` left a stream out. `tail --since` hid a trim. | `tests/shipping/early_answers_test.py` |
| A wiped node gave older cuts. | `Refilling.…` |
| `ListConsumers` answered from an old disk. | `tests/shipping/every_method_test.py` |
| A starting node refused a true cut for good, by an old roster's end. | `Departure.RefutesNoCutAtANodeWhoseRosterMayBeOld` |
| A node that was cut off denied a newcomer. | `Departure.IsNoEndToANodeThatIsCutOff` |

**Cause.** Each call had a check of its own, or none, and those ran out with time.

## The first fix

It held answers back while a node that knew of a lost store was refilling. Outside tests broke it in four ways.
It opened after three leases though the majority had gone again, a restart opened it, and it never closed for a newcomer or for a backup on a rebooted machine.

## The second

`engine/gate.h` judges every such claim. When a node comes in touch, the voters' answers give each stream a goal: the highest block that may be committed. It knows the stream's end once it has seen that committed.
Time opens the gate only in service, for a stream that stands still, and of which no weak quorum holds more or whose readers get a fault. For a cut or a beginning, standing still is enough, since room may depend on those readers.

"New" is the goal, and not the place where the wait ends. Otherwise a refill of an hour would skip an hour of batches.

`every_method_test.py` calls each method of the `.proto` files at a node that is starting, wiped, restored or cut off, and fails for a method that it does not know.
Writing it showed that `Commit` also denied newcomers, and that `Seek` answered for other streams from an old disk.

**Cost.** `Seek` needs a majority. After a boot, "new", `GetCut` and `ListConsumers` need the voters. A cut-off node's readers are not told of a closed stream's end.

## After a plain restart

A reader that came to an intact disk before any report got what the node had missed as new. To begin at the first report instead would skip the batches that commit while the reader waits for it.

It now waits for that report, and then passes over only those blocks that are also older than its call. At first their origin's clock decided that, [which skipped batches](bug-new-by-the-clock.md).
Beside a majority that is no quorum, no report comes, and after three leases the node's copy stands in for it.

An outside test of that fix found half a second in which the node had the missed blocks, but not yet their votes. Until it has caught up, only its commit point counts now. Test: `ANewReader.GetsNothingOldWheneverItComesToARestartedNode`.

**Cost.** Such a reader's subscription opens only once the node hears a majority. **Test.** `ANewReader.GetsNothingOldAndMissesNothingAtARestartedNodeThatHasHeardNobody`.

## What is left

- A node that has just been cut off takes a lease to notice.
- `Fetch` at a cut-off node still says "not here yet", which is true of that node.
- A reader of new batches at a node that had been cut off got what that node had missed, until [B182](bug-b182-new-at-a-cut-off-node.md).
