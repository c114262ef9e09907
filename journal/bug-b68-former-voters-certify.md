# B68: the keys of voters that had left certified a false batch

**Found by** an outside test of the admitted limits. Two departed founders' keys named the founders' configuration, and certified a batch beyond the end of a closed stream. The newest roster passed it, in C++ and Python.

**Cause.** A certificate is judged by the voters of its time, who may all be careless by now. Nothing compared its tips with the roster's ends, and a member's last key could not be retired.

**The first fix.**

- A tip must be able to lie on a closed stream, and a proven block must lie before its tip. This also holds for an archive's ends.
- `roster apply` wrote its file before the voters had decided that end, or a retired key's boundary. It now waits up to 15 s for that, and otherwise says to fetch the roster later.
- `roster retire-keys` retires all of a former member's keys. A roster must list a key, so it gets a point that is hashed from the last one. The rules for rosters are unchanged, so that takes the recovery quorum.

**Cost.** After a stream was closed before a certified block, a cut with that block passes only under an older roster.

## The second fix

Until they were retired, such keys could still certify a false batch before the end of a departed member's stream.

A forged certificate and a true one by the same signers differ only in hashes that the checker cannot link to the roster. So it must pass both or neither, and it now passes neither. The question was how few true ones that must cost.

| a tip passes if | true certificates that then need an older roster |
| --- | --- |
| enough of its signers are still members | among four to six voters, all that a leaver has signed |
| one of its signers is | those whose signers have all left |
| **one of its signers is, or a present member's unretired key has sealed it, or the roster names it as an end** | those whose signers and origin have all left, and that stop before the end |

The last two ask the same of a forger: a key that some member still guards. The rule is `check_backing`, for certificates and archives, and once more in Python.

**Cost.** The certificates of the last row. While the stream is kept, `cut prove` gives a new one.

**What stays.** Stolen keys of voters that have left count as liars of their time. So one hostile member and enough of those keys are beyond the bound, until `roster retire-keys`. Only the first row prevents that, and it would void true receipts at every removal.

**Tests.** `tests/shipping/former_keys_test.py`, `AnArchiveThatStopsBeforeAFormerMembersEnd.…`.
