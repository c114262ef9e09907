# A planned removal lost orphans, or never ended

**Found by** outside tests of lost disks and of revocations.

**How it showed.** In four ways, each with a batch that had a receipt:

| the leaver | what happened |
| --- | --- |
| held another member's orphans, in a file or still in its copy | It said that it could be removed, and the only copy went with it. |
| dropped such orphans after it began to leave | It waited for good for the others to hold as many bytes. |
| had orphans of its own at another member | It refused them like any new batch, so they were set aside. |
| had a batch behind a revoked producer's | The same, from its own log. |

**Cause.** The handover was older than epochs. It compared offsets, and took them for one history that only grows.

**Fix.** A member leaves only when no uncommitted batch depends on it. All that it held must be committed or handed back, and what it has dropped is no longer awaited.
It still saves orphans, under the usual lease. A flag in the notes tells it which peers have some, and it waits for those in touch.

Passing the files on to an heir would spare the wait for an origin that is down. But heirs leave too, and any member could fill their room for orphans.

**Tests.** `OrphansAndALeaver.…` and `Revocation.CostsALeaverNoBatchThatLayBehindARevokedOne`.

**Cost.** A leaver waits for an origin whose orphans it holds, and for any peer that claims to hold its own, until that is suspended. Its status names them.

**What is left.** A holder that is away throughout sets the leaver's orphans aside, with an alarm. A block that reaches only the leaver after it began to leave is not waited for until it is known to be an orphan.
