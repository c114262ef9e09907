# Rivals that had removed each other reported no conflict

**Found by** a developer, on real processes, while following a tester's lead that such rivals cannot be overruled.

**How it showed.** Two rosters of one version each removed the other side's members. All four nodes served, and none reported a conflict (But 23). One side did not hear of the roster that overruled it either.
`overrule` said only that a roster needs a member.

**Cause.** A node wrote to a former member only in answer, so neither side ever began.

**Fix.** Once a lease, a member tells each former member whose stream is not closed which roster it has. No removal is ever undone, so `overrule` needs a newcomer here, and now says so.

**Tests.** *RivalsThatRemoveEachOther.…*, *Overruling.NeedsANewcomerIfTheRivalsHaveRemovedAllMembers*.

**Cost.** An expelled member that is dead is dialled, and logged as `dial_failed`, until its stream is closed.

## Both had closed those streams

The sides then stayed silent again. Now a former member is told until its stream is trimmed, which is as long as keys are exchanged with it. Once the stream is closed, dials that fail are neither logged nor counted.
The cost is one dial a lease, from each member to each such former one. The test is *RivalsThatRemoveEachOther.AreReportedOnceBothHaveClosedThoseStreams*.

A tester of the fix let an expelled member come back as a newcomer, at its old address. That node was called in the former one's name, and warned every five seconds that a peer's roster lacked its key.
So those calls end once the stream is closed and a present member has the address. The test is `FormerMember.IsCalledNoMore…`.

## Both had trimmed those streams

If the streams are trimmed too, or the addresses given to others, before the sides can talk, they stay silent. A node then sees just what it would if those members had left for good, and their keys and addresses were now strangers'.
Whatever it said to them to show its roster, it would say to outsiders, and for ever. P45 forbids that. So the commands must not lead there.

| option | outcome |
| --- | --- |
| Refuse a roster that adds or removes more than one member | Our first guess, and not enough: each side gets there in several steps, and among two members in one. |
| Also demand a majority of the *new* roster | Not enough either. Two of four are a majority of the three that remain, on both sides. |
| **Also demand a majority of the roster before** | Chosen. Only one side can have it. |

Both checks are in the commands, which know a proposal from history. A node cannot: it must take any signed chain, also one of an earlier release, and also when it is alone.
The same checks keep newcomers that have never run from outnumbering the others, which made the first of them list `(lost)`.

The tests are `HalfANetwork.…`, `Newcomers.…` and `Proposals.RemoveOnlyOneMemberAlsoIfEditedByHand`. All three failed before.

## What is left

A minority that is really alone must be able to go on, so a roster can still be installed by hand. Governors who sign two successors of one roster, and install one by hand on a side that is merely cut off, can still get two silent networks.

Rival and void rosters have since [gone](committed-rosters.md), and with them their tests, which are in italics here. `Succession.…` and `Loser.…` take their place.
