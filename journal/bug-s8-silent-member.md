# S8: one silent member kept a stolen key from being retired

**Found by** the outside review of 88358b7.

## How it showed

`roster retire-keys` and `roster close` refused while any member was silent. The machine of a stolen key usually is, and any hostile member can be.

## The cause

The commands wanted to be sure that the node's copy was the longest.

## The fix

They need a majority, which has whatever was confirmed as held by one, and they name those who are silent in a warning. Both can be proposed again at a later point.

## The test

*RosterChange.AStolenKeyIsRetiredAndItsStreamClosedWhileAMemberIsSilent*.

## The cost

Blocks that only a silent member holds lie beyond the point, and reach nobody else until the governors move it.
