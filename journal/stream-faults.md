# One stream's trouble

## The problem

A subscription to all streams ended when any one of them was trimmed or came from another history, so one member could stop every ledger. And a proven fork,
the worst thing that can happen to a stream, was not reported to such a subscription at all: the stream just fell silent.

## What we chose

A fault is now part of a response, and stops only its stream. A call that names its origins still ends with an error once none can go on, so a reader of one stream
that ignores the new field behaves as before.

- **A fork is reported at once**, and not after the batches that the node still holds. The proof gives no lower bound on where the histories part, so any of those may be on a
  losing side. They still follow, since members need them to compare. A reader that has reached the roster's end of a closed stream is not told again.
- **Damage is reported only after mending has failed** for a lease. Most is mended within a few round trips, and an alarm for that would teach people to ignore alarms.
- **The clients fail unless they are given a handler.** A field can be overlooked, and so can a handler that defaults to doing nothing. A required handler would
  have made every small script write one. The price is that a ledger without a handler can still be stopped by another member; it stops loudly, and the example shows the handler.

The example ledger named itself to its node before it knew that it could read. Started too late, it failed and left a consumer at the beginning of every stream, which held
back all trimming. We considered letting the node refuse a new consumer whose position is trimmed. But a reader that commits only the streams that have moved would be refused
for the idle ones. So the example looks first.
