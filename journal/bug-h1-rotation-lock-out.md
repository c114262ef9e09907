# H1: a key rotation locked its member out

**Found by** the outside review of 88358b7.

## How it showed

If the member was down for a second while the roster with its new key was applied, it stayed locked out. So it did if it was given that roster while
the others were down.

## The cause

A node showed only the key in force in its own roster, and accepted only those. The roster that would have settled the matter needed a session to travel.

## The fix

A member holds both keys during a rotation. When a peer refuses one, the next dial to that peer shows the other. Accepting an older key was not needed,
and would have let its thief in: every node still accepts only the key that is in force in its own roster.

That left `finish-rotation`, which destroyed the old key as soon as the member's own node had the roster. It now dials every peer with the new key, and refuses
unless a majority accepts that. A peer accepts it only under the new roster, and passes that roster on.

## The tests

`Rotation.ReachesItsMemberThoughThatWasDown`, `Rotation.ReachesTheOthersThoughTheyWereDown` and `OldKey.IsNotDestroyedUntilAMajorityAcceptsTheNext`.

## The cost

One failed dial, and a read of the key files for each refusal. `finish-rotation` needs a majority in reach, and takes as long as `doctor`.
