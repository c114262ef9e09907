# L17: "not found" of a batch that the node had delivered

**Found by** the outside review of 88358b7.

**How it showed.** A node delivered a batch, and came back without it on an image that was made after `member format`, or after a loss of power during its first start.
While it caught up, `Fetch` said `NOT_FOUND`.

**Cause.** A node whose counter was zero was exempt from "cannot say yet", since it had never run. A counter of zero does not show that.

**The fix.** The exemption is gone.

**Tests.** `NotAFirstStart.…` in `src/engine/first_start_test.cpp`. A loss of power can no longer take a delivered batch ([L6](bug-l6-delivered-unsynced.md)).

**Cost.** In its first run a node says `UNAVAILABLE`, and not `NOT_FOUND`, of a stream whose origin it has not heard yet, or with which it has not caught up.
