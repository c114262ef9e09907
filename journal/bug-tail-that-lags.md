# `tail --consumer` lagged without bound, and aborted on a long line

**Found by** a tester of the operator's tools, and a tester of the clients.

**How it showed.** At five small batches a second it printed one a second, and held back trimming by as much as it lagged.
And with batches of 20 kB, `tail --consumer x | head -2` ended with SIGABRT and committed nothing, so every run printed the same two.

**Causes.** It waited for a commit after each response, and a commit takes a second. `fmt::print` throws when a write fails, which shows only for a line longer than the stream's buffer.

**Fix.** A `Committer` commits the latest cursor on a thread of its own. It also repeats a commit that failed, which before had to wait for the next batch.
All commands print with `put`, which leaves a failure in the stream for `main` to report.

**Tests.** `Command.TailReadsOnWhileItsCommitIsOnItsWay` and `Command.TailCommitsAndEndsWithAnError…`.

**Cost.** A tail that is killed repeats the batches of its last few seconds, where it used to repeat one response.
