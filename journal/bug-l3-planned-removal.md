# L3: a planned removal lost a batch that a majority held

**Found by** the outside review of 88358b7.

**How it showed.** Among three, one member was leaving and another was down. A batch was "held by a majority": its origin and the leaver. The leaver was released, the
origin's disk was lost, and the sequence was used again.

**Cause.** The leaver counted toward majorities up to its removal, and handed over only its own stream.

**Fix.** Two halves, which meet at the moment when the leaver gets the roster that marks it.

- *Afterwards,* its copies make no majority. An origin with that roster needs a majority both of all members and of those who stay. An origin without it ignores the
  leaver's notes, which name a newer roster.
- *What it held until then,* of every stream, a majority of those who stay must hold before it calls its own stream final. That target stands still, so load does not put it off.
  It is set anew with each roster, and `release` believes only a note under the roster in force.

The leaver asks each peer itself, 96 streams at a time. Asking each origin how far its stream has spread would need no new message, but a dead origin does not answer.
A peer answers only as far as its first damage. At first a damaged copy counted, although it may even be the ruin of another history: `ALeaver.DoesNotTakeADamagedCopyForOne`.
An intact copy of another history is a fork, and nothing of a forked stream is handed over.

**Tests.** `ALeaver.MakesNoMajorityOnceItHasHandedOver`, `ALeaver.HandsOverWhatItHoldsOfTheOthersStreams` and `ALeaver.HandsOverAnewIfItHasStayedMeanwhile`. The fault simulator
draws planned removals, and has the rule "a planned removal loses nothing".

**Cost.** Among three, while one leaves, both others must be up for a majority to be confirmed and for the release. Among five it takes three of the four, not two. A stream that has stopped short of
the leaver's copy at most members, or is damaged there, holds up the release until it goes on; the leaver can still be expelled. Two new messages, `HoldingsQuery` and `Holdings`.
