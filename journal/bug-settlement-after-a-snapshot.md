# The settlement example went on after etcd had lost cuts

**Found by** reading the example. It was shown with a table in etcd's place, and not with a restored etcd.

**Cause.** A ledger knew only the height of its last cut. A restored etcd agrees on another cut there, so slower ledgers settle in another order.

**Fix.** The books keep their last cut, and the ledger stops if etcd no longer has it. The others' books can still differ from those: nothing can mend an agreement that was taken back.

**Cost.** One more read of etcd in each step.

**Tests.** `tests/shipping/settlement_test.py`.

## What is left

No ledger that agrees through etcd alone can do better. Take a quick ledger that settles cut 2 and goes away, after which etcd is put back to before that cut. Compare a run in which that ledger never proposed it.
A slower ledger must agree on a new cut 2 in the second run, or one absent member would stop all. It gets the same answers in the first.

We looked for a trace with etcd 3.4.23, whose data directory we put back from a copy. Its answer equalled that of one that had only restarted: the same cluster, member, revision and term. `etcdctl snapshot restore` was not tried.

To write the lost cuts back does not help, since the others may agree on a new one first. Ledgers could instead vote for each cut in their own streams, and settle only what a majority has voted for.
That is a second consensus, with a key for each ledger, and votes that a restore has split would stop it for good. It was not built: the example shows how to use an agreement, and one that forgets is none.
So `test_a_slower_ledger_settles_the_same_cut_though_the_agreement_has_lost_it` is expected to fail.
