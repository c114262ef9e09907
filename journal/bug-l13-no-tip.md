# L13: no tip is not tip zero

**Found by** the outside review of 88358b7.

## How it showed

`roster remove` followed by `roster close --amend` ended the stream before its first batch, and hid it at every node. `member rotate-key` followed by
`roster retire-keys --amend` retired the key at block 0, so that no wiped node could fetch the stream.

## The cause

A node's status gave the tip only of streams that were likely to need it under the roster in force, and the commands took a missing tip for the
beginning. Even the true tip would have been wrong: until the first change is in force, the stream goes on growing.

## The fix

Status gives every stream's tip, and a missing one is an error. Both commands refuse until the removal, or the new key, is in force, and say so.

## The test

`RosterChange.AStreamIsNotClosedNorAKeyRetiredInTheProposalThatCallsForIt`.

## The cost

Each takes a proposal of its own, as the guide always had it. The full status is about 60 bytes longer for each member.
