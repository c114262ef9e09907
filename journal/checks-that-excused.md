# Checks that excused too much

An outside reading of release 0.2.0 listed checks that would pass a bug. These are the ones outside the fault simulator.

| check | what it let pass | verdict |
| --- | --- | --- |
| the audit's `is_left_to_keepers` | Too few copies, if members had trimmed to different batches. | **Already gone.** It counts every member that has trimmed at least so far, and `verdict_test.py` plants that case. |
| the lab's `lost_with_disk` | The loss of a batch that a peer had stored, but not read. | **Narrowed.** A batch is no longer excused if its own site's ledger has read it or it has a certificate. `Checker.AllowsNoLossOfWhatAPeerHadStored` failed before. The lab sees an uncommitted copy at a peer only with `--tentative`, as in its test of faults. |
| `make test-asan` | "Flooded and starved", since the floods ran by themselves. | **Taken back.** They run among the other tests. At a load of about 100, the sanitized flood of frames passed seven runs of seven, and the other floods four of four. That does not show the bug to be gone. |
| `tests/hostile/flood_test.cpp` | One commit in a further minute. | **Taken back.** There is no further wait. While the flood lasts, every ledger must read thirty more committed batches of each honest stream. |
| `ADeadOriginsDamagedBlock` | A standstill among five members, since it had grown to six. | **Taken back.** It runs among five and six, and passes. [B113](bug-b113-dead-and-damaged.md) had been mended meanwhile. |
| `readiness_test.cpp` | Health without a saved batch that only its live origin holds. | **Right.** Otherwise one origin with an endless stream keeps every node unhealthy, as `EndlessOrigin.…` shows. No default reader is owed that batch. The node waits two leases for it, and never denies it. The case after a cut had been dropped, and is back under that rule. |
| stale cuts | `OUT_OF_RANGE` from `HoldsCut`, for an old cut of a node that catches up. | **The bug is gone, and the rest is right.** [A wiped node waits](bug-early-answers.md) before it gives a cut, and the manual no longer has that sentence. A slow or full node's cut can still be old, and a node that has trimmed its tips cannot say that it holds them. |
| `leak:libcrypto.so` in `keys_test.py` | Our own leaks of OpenSSL's objects. | **Taken back.** With the slow unwinder the report reaches SoftHSM, and only that library is passed over. |
| `keepers_test.py` | The rank at which it had failed: the absent member succeeds a suspended keeper. | **Taken back.** That rank has the same assertions, and passes, since the next in rank now stands in. |

Two newer ones were found by reading too.

| check | what it let pass | now |
| --- | --- | --- |
| `Naming.HasNoStreamErasedUnaskedOfWhichAMemberLacksAPart` | A mere warning, since a silent member made the command fail anyway. | That loss must be a refusal, and a warning only with `--shorten`. |
| `tail --records` in `upgrade_test.py` | Any exit status, such as a crash after the last record. | It must be 1, for the plain batches before the envelope, with that message. |

## Reproductions that no longer ran

Nine of the outside scripts stopped at a step that has changed on purpose, as the changelog says. Each was ported, and run with its control.

| bug | it stopped because | the port | outcome |
| --- | --- | --- | --- |
| B22 | two restored nodes wait for the fourth voter | also judges what is read once that is back | the loss is reported |
| B43 | neither rival roster has a quorum | leaves both pending until the cut heals | four copies |
| B46 | a node that is cut off cannot confirm a replacement | commits it, and completes the withdrawn one on both sides | nothing is erased |
| B56, B88 | rosters and saving take a quorum | saves one burst within the last lease | nothing is falsely called committed; all commits |
| B57 | the replacement loses | tries three ways to give a second key that id | each is refused |
| B64 | a removed member's node cannot close its stream | moves the end back and on with `--shorten` | the node waits, and reads the cut |
| B80 | `waive` and `(lost)` are gone | forks by a false `declare-current` | the removal is confirmed, and lasts |
| B90 | a suspension takes a quorum | suspends first, or by a last resort | **[it still showed](bug-b90-suspension-between-two.md#with-over-a-third-away)** |
