# L16: a void removal was not undone

**Found by** the outside review of 88358b7.

**How it showed.** A node got a roster that removed a member and closed its stream, and then the replacement that voids it. Its readers were still told that the stream had ended.
A replacement that was given to the removed member never reached the others.

**Cause.** The end of a stream was set only for former members, and so never cleared. Of a former member, only requests for the rosters were heard.

**Fix.** Every roster sets or clears the end of every stream. A node that is shown an older roster by a member that sends it no heartbeats replies with its own, and a roster
is fetched from a former member too. It is checked like any other. Each former member has a transfer of its own, so that none can hold up a roster, and they are the first to lose it when memory is short.
Keys are exchanged with a member that the last roster removes, even if that also trims its stream.
A subscription counts a stream as ended only until that stream next changes.

The governors' floors, and their orders to trim, were stored and countersigned like the voters' floors, and so outlived their roster. They are now read from the chain in force, and from
nowhere else. A stream that begins above its floor is taken back: fetched anew if nothing of it is left, also from the removed member, and otherwise mended like damage.

**What cannot be undone.** What every holder has erased is gone, and readers are told. A node that waited for a replacement before it obeyed would wait for ever, since one may lie in a drawer.
For the same reason a floor stands that a weak quorum has signed under a void roster's shorter retention.

A call that has already ended with `NOT_FOUND` stays ended, and no fix exists. Take two runs in which a node gets the same completed roster that closes a stream. In one
the governors have signed a replacement, which has not reached the node; in the other they never do. The node sees the same in both, and in the second P43 and P22 demand that
the call ends. The client's cursor is good for a new call.

**Tests.** The `VoidRemoval`, `VoidTrim` and `VoidFloor` stories, and *VoidRemovalBesideAHostileFormerMember.IsUndoneByAReplacementThatTheRemovedMemberIsGiven*.

**Cost.** A former member can make a node fetch and check one chain of rosters in a lease. No format has changed.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
