# A backlog came at one request in each time-out

**Found by** the audit and by a second reader of 0.6.0, apart. Both first blamed the busy machine.

**How it showed.** A wiped, new or returning node fetched some streams at 0.1 to 0.3 MB/s beside idle links, at times slower than they grew. Meanwhile its readers of the order waited.

**How we found the cause.** The node had nearly all that it lacked in memory, behind one gap. We printed each stream's first gap once a second. Only one request was ever out, while the pacer had 40 MB/s to spare.

**Cause.** Since b3b45b63, a stream's first gap goes with the small ones once it has waited three round trips. A request takes only its front, and the scan went on after the whole gap.
So the rest was neither asked for nor counted as backlog, and nothing scanned again until that request's time-out. By then the rest was the overdue first gap.
Another stream's large gap, or a loss, hid that by causing more scans.

**Fix.** The scan goes on after the part that was asked for.

| a wiped node among four on loopback fetches 30 MB; old and new side by side on a busy machine | seconds |
| --- | --- |
| before | 17.2 · 33.1 · 27.2 · 28.4 · 29.0 · 27.9 |
| now | 1.1 · 1.7 · 1.8 · 1.7 · 1.7 · 1.7 |

**Test.** `ABacklog.IsAskedForAtTheDownlinksRateAlsoOnceItIsOverdue`.
