# L18: an honest relay was called suspect

**How it showed.** An origin lost its disk while its relays were paused. When they woke they passed on bytes of the lost history, which spoiled the
origin's next block, and the others showed them as *suspect* for good. A hostile origin could bring that about with one false byte.

**The cause.** Any false byte that a member had relayed counted as proof against it. But a relay cannot check what it passes on.

**The fix.** Only bytes that their sender called verified are proof.

- Other false bytes count as `false_chunks`, and show the member as *strained* for a minute. The defence is as it was: of that stream, only its
  verified bytes are taken for a while. A member that goes on altering thus alters verified bytes, and is named.
- Verified bytes can differ in innocence too, if the origin has signed two histories. So for about four seconds the accuser first compares
  histories with the accused. A fork, or a new start of the origin, drops the accusation.

The fault simulator's oracle no longer excuses any charge against an honest member.

**The tests.** `FalseBytes.…`, and `HostileMember.IsNamedForAltering` for the other side.

**The cost.** A member that alters is named a few seconds later. One that alters only what it relays, and serves true repairs, is only
*strained*. The status has a new field, `false_chunks`.

**What is left.** If an origin has signed two histories, and no reply of the accused gets through in those seconds, the charge stands.
