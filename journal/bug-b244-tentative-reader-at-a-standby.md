# B244: a tentative reader read a standby's void batches

**Found by** outside tests of 0.7.0, before its release.

**How it showed.** After a failover, the old node stood by with batches that had never committed. While the node in service restarted, clients with both addresses went there. A tentative reader got those batches, or `OTHER_HISTORY` for a position that was committed.

**Cause.** A standby fetches nothing, so it never learns what has replaced the end of its copies. It gave that end to tentative readers, and checked their positions against it.

**Fix.** A node that stands by tells a tentative reader why it must wait, and ends the call as `UNAVAILABLE`. The libraries call again.
The first version said nothing, and also refused at a node that was only out of touch. An outside test found readers there waiting in silence for what was committed.

**Cost.** A tentative reader no longer gets the committed batches that a standby holds.

**Test.** `AStandby` in `tests/shipping/second_site_test.py`.
