# L19: status advised giving up intact batches

**Found by** the outside review of 88358b7.

**How it showed.** For one damaged block that no peer had, or for a lost record of floors, status said to move the whole origin log aside. The intact
batches that only that log had went with it. `verify` passed a store whose record `custody` was zeroed.

**The cause.** Blocks behind a hole cannot be handed to anybody, since the chain does not lead to them. And an origin's floor was in its own log alone.

**The fix.**

- The advice now ends in `tallyrun resubmit`, which offers the node each intact batch of the old log. A producer's signature does not cover the sequence, so no key
  is needed, and none is saved twice. While a block is merely unreadable, there is no such advice.
- The node's own floor is copied to the replica store.
- `verify` reports a record `custody` that is blank or missing. It did report missing segments, but overlooked a store that had lost its manifest too.

**The tests.** `tests/shipping/resubmit_test.py`, `DiskTrouble.AnOriginThatLosesTheOnlyFloorOnOneDiskHasItOnTheOther`, and two in `tests/shipping/verify_test.py`. The fault
simulator's operator follows the new advice, and the oracle demands that every intact block is offered again.

**Found afterwards.** `resubmit` took `ALREADY_EXISTS` for "saved", which the node says of a number and not of a content. After producers had gone on, it exited with 0, and so let the
operator delete the only copy of a batch. It now looks such batches up (`cli/doubts`), and fails if it cannot: `test_a_batch_does_not_pass_for_saved_because_its_number_is`.

Nor could it read the segments that a start sets aside when the manifest is lost, since their checksums begin from a salt that was in it. A CRC can be run backwards, so each header implies the salt, and the
first few vote (`store/orphans`). If no two agree, the command fails, and says to keep the files. The suite `Orphans`, and `test_segments_that_have_lost_their_manifest_are_read_where_the_node_has_left_them`.

Testers of the tools and of this fix found three more. `member format` took a log without its manifest for unused; it now refuses any file of a store, in either directory, before it changes
anything. `verify` passed a log beside `*.lost-*` files: `test_a_log_that_has_lost_its_manifest_is_not_formatted_…`. And `resubmit` said nothing of damage at the ends of those: `Orphans.DoNotHideThatTheirFirstOrLastBlockIsDamaged`.

**The cost.** Those batches get new sequences, and the producers must wait for the command. One more write of a record for each of the node's floors.

A second reader found that the files of each loss got a random number, so that `resubmit` offered the batches of several losses in any order, as it did those of one if a crash had interrupted the renaming.
The numbers now rise: `Orphans.OfSeveralLosses…`.
