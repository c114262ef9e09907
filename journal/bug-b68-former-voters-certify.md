# B68: the keys of voters that had left certified a false batch

**Found by** an outside test of the admitted limits. Two departed founders' keys named the founders' configuration, and certified a batch beyond the end of a closed stream. The newest roster passed it, in C++ and Python.

**Cause.** A certificate is judged by the voters of its time, who may all be careless by now. Nothing compared its tips with the roster's ends, and a member's last key could not be retired.

**Fix.** In part.

- A tip must be able to lie on a closed stream, and a proven block must lie before its tip. This also holds for an archive's ends.
- `roster apply` wrote its file before the voters had decided that end, or a retired key's boundary. It now waits up to 15 s for that, and otherwise says to fetch the roster later.
- `roster retire-keys` retires all of a former member's keys. A roster must list a key, so it gets a point that is hashed from the last one. The rules for rosters are unchanged, so that takes the recovery quorum.

**What is left.** Until then, such keys can still certify a false batch before the end of a departed member's stream. An offline check cannot link it to that end. To count no departed voter would void true receipts at every removal, which the manual promises not to do. So that stays the governors' choice.

**Cost.** After a stream was closed before a certified block, a cut with that block passes only under an older roster.

**Tests.** `tests/shipping/former_keys_test.py`. `test_they_certify_no_false_batch_before_its_end` is expected to fail.
