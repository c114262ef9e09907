# An expelled member's archive ended without its own last batches

**Found by** a tester of 0.7.0.

**How it showed.** A member was expelled under load, at round trips of 300 ms. Its `archive` exited with 0 and passed `verify`, with 142 of the 147 batches that every ledger had read.

**Cause.** It finished as soon as its node said `removed`, with what was committed then. The voters end the stream a little later, which commits the batches that were under way.

**Fix.** While the node holds batches of its own that are neither committed nor beyond the stream's end, `archive` goes on copying. After a minute of that it finishes as before, but exits with 1.

**Test.** `test_a_removed_members_archive_ends_only_once_its_stream_has` in `tests/shipping/archive_breaks_test.py`.

**Cost.** A run at such a node takes a minute if the voters are out of its reach.
