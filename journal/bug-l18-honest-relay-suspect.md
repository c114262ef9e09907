# L18: an honest relay was called suspect

**Found by** the audit, with seed 811, and traced by the outside review of 88358b7.

**How it showed.** An origin lost its disk while its relays were paused. When they woke they passed on bytes of the lost history, which spoiled the
origin's next block, and the others showed them as *suspect* for good. A hostile origin could bring that about with one false byte.

**The cause.** Any false byte that a member had relayed counted as proof against it. But a relay cannot check what it passes on.

**The fix.** Only bytes that their sender called verified are proof.

- Other false bytes count as `false_chunks`, and show the member as *strained* for a minute. The defence is as it was: of that stream, only its
  verified bytes are taken for a while. A member that goes on altering thus alters verified bytes, and is named.
- Verified bytes can differ in innocence too, if the origin has signed two histories. So they are proof only once the accused says that it holds the accuser's
  history, from before those bytes (`engine/disputes`), and has not restarted since it sent them, as it does if it loses its disk. Otherwise the accusation lapses after about four seconds. At first it stood unless a
  fork turned up in that time. But an origin could hide the fork for long enough, by giving the accuser the longer history.

The fault simulator's oracle no longer excuses any charge against an honest member.

Fault seed 33019902 later showed that "since it sent them" was judged by their arrival, with a second to spare. A repair of the lost history came three seconds after its sender's restart.
The keys of a run stay open for 30 seconds, so bytes that come within those are no proof now.

**The tests.** `FalseBytes.…`, `Framing.…`, and `HostileMember.IsNamedForAltering` for the other side.

**The cost.** A member that alters is named a few seconds later. In the half minute after a restart it is not named. One that alters only what it relays, and serves true repairs, or that will not say which history it holds, is only
*strained*. The status has a new field, `false_chunks`.
