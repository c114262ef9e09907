# The settlement example went on after etcd had lost cuts

**Found by** reading the example. It was shown with a table in etcd's place, and not with a restored etcd.

**Cause.** A ledger knew only the height of its last cut. A restored etcd agrees on another cut there, so slower ledgers settle in another order.

**Fix.** The books keep their last cut, and the ledger stops if etcd no longer has it. The others' books can still differ from those: nothing can mend an agreement that was taken back.

**Cost.** One more read of etcd in each step.

**Tests.** `tests/shipping/settlement_test.py`.

## What is left

A ledger could write its cuts back into the restored etcd. But the others may agree on a new cut first, and nothing tells them of the restore while that ledger is away.
So `test_a_slower_ledger_settles_the_same_cut_though_the_agreement_has_lost_it` is expected to fail.
