# L14: members that had all lost their disks began again, unasked

**Found by** the outside review of 88358b7.

**How it showed.** Two members lost their disks, heard each other, and gave out sequence 1 a second time. So did a wiped founder whose roster file listed only itself.

**Cause.** A recovery took "nobody shows anything" for "there was nothing", also when nobody could have remembered.

**The fix.** A node on an empty disk that finds no block, no attestation and no member with an intact memory of it waits. Status says why, and names the command: `tallyrun waive` with the node's
own name. A waiver of another member counts too. A newcomer has no intact memory of an older member until it has seen that one in service.

**Tests.** `NoPast.…` in `src/engine/no_past_test.cpp`.

**Cost.** A network that is founded on disks that were never formatted needs that command at each node. No format changed.
