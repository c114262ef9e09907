# Where a removed member's stream ends

## The problem

Removing a member closed its stream on every node at once. What one member held of it, the others never got; a new or wiped
node got nothing; damage was not mended; and a subscriber waited in silence. Those were saved batches. The fault simulator did not
notice, because it asked for progress only of present members' streams. The first four `Departure` tests failed.

Nobody could trim that stream either, since only its origin signs checkpoints.

## Options

Only the last was built.

- **The roster that removes also pins the end.** One step, but the operator signs before the member has stopped. Every batch that is
  saved in between would be cut off, and so would a tail that only one member has yet.
- **Nodes agree on the end.** It takes a fence and an answer from every member, as in a start. It still leaves a node that joins after
  the trimming with no signature that it could check.
- **First treat it as a dead origin, and close it afterwards.** Fences, witnesses, checkpoints and mending already even out a dead
  origin's stream, so removal needs only that they go on. Once the stream has come to rest, `roster close` copies its end from a node into the roster.
  That end, signed by the operator, tells subscribers, and can serve as the last checkpoint.

The operator can be wrong. So blocks past the end are hidden, not deleted, their holder raises an alarm, and the end can be moved.

## Telling the removed member

Peers used to drop a removed member's keys at once. So it never got the roster that removed it, and went on saving for the rest of its lease:
163 receipts under load, for batches that nobody would deliver.

- **A peer's word is not enough** to stop it, or any member could stop any other. It needs the signed roster.
- **Pushing the roster** at it would take no protocol, but a thousand peers would each send it 150 kB. So peers only say which version there is,
  and it fetches that from one of them, as any member does.
- The price is that keys are still exchanged with it, until its stream is trimmed. It gets rosters at 64 kB/s, and nothing else.

That shortens the loss to a few round trips, but cannot end it: the roster takes effect at the peers first. So a planned removal has a step before
it. The roster marks the member as *leaving*, it stops, and its notes call the stream final once a majority holds it. We did not let the member
stop on its own word alone, since a lost disk would make it forget; a roster comes back with the recovery.

## Retired keys are the same question

A key that was replaced had to stay good at any height, because the roster did not say where it ended. `roster retire-keys` takes a
height from a node in the same way. A height alone was not enough: a thief could still sign two old blocks, and halt the stream with
that proof. So a retired key proves no fork (`Thief.CannotHaltTheStream`).

We did not let receivers decide by themselves that keys never go back. An origin that crashes before it has stored the new roster does
go back, and would then stop its own stream.

Both bounds are appended to the roster's canonical form only where they exist, so every earlier roster keeps its signature.

## Whose copy the commands take

`close`, `retire-keys` and `ratify` copy a block's hash from one node into the roster, so each way in which that node can be wrong became a refusal.

- `close` and `retire-keys` refuse a node that is still catching up on the stream. None takes a node of another network.
- Without `--shorten`, they refuse a copy that does not lead through the block which the roster already names, that is forked or damaged, or that a member says is shorter or of another history.
  They also refuse a node that knows of a rival roster, or whose replicas are full, since it may lack what others have delivered. No stream is ended at a disputed copy.
- A repeated `retire-keys`, and `ratify`, need `--shorten` at a node that hears no majority: a block of a history that the others have left would halt their stream. Neither goes beyond a stream's end.
- Closing at the expelled node can only move the end on, within the same history, since its disk may be old. There `--shorten` accepts damage, and moves nothing back.
- `--trim` takes a forked or damaged copy, since all are to go. It cannot be undone, so it needs `--shorten` while a member is silent or lacks a part, and it never moves an end on.

After a retirement, a node takes a block under the old key only if it leads to the named block or to one under the present key, or if a weak quorum has it and it lies no further on than the named block.
