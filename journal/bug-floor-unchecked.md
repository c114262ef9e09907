# `roster floor` took any node's word, and erased what only the origin had

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** A running origin had one damaged block, and intact ones behind it that no peer had. Its log named only `roster floor`. That was accepted at the origin, which then erased them undelivered (P5c).
`resubmit` of a copy of the log said that they were in the stream (P30). If the log was resubmitted while the governors signed, their floor was of a lost history, and halted the member (P36). After a restart it erased its log.

**Cause.** `floor` had none of the checks of the other commands that name a block. The advice to `resubmit` was given only by a start. `resubmit` took every floor for proof of delivery. A halted node still gave way to a later history.

**Fix.**

- `floor` refuses an origin's own end unless a peer has all of it, and a node that knows of a fork, a dispute, a rival roster or a member with another history. `--shorten` insists. It refuses a floor beyond a closed end.
- The origin's log and status name `resubmit`.
- `resubmit` says of each batch below a governors' floor that it may be missing, and exits with 1.
- A halted node keeps its log. If the floor is the other history's and the log is whole, it answers retries from that; if the log is trimmed too, it says `UNAVAILABLE`.

**Tests.** `Naming.PutsNoFloor…`, `LastResort.IsNotTheAdvice…`, `LastResort.ThatHaltsTheOriginLeavesItItsLog`, and `test_what_the_governors_have_given_up_does_not`.

**Cost.** `resubmit` always needs the operator's role now, to read the roster. It cannot tell a batch below such a floor that was delivered from one that was not; `--from` leaves them out.
`floor` takes up to a lease, to compare copies.
