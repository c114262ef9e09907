# A member that was away while all its peers rotated their keys was locked out

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One of three members was stopped. The others rotated their keys as documented, and every command succeeded. The first came back, and stayed at roster 1 for good,
while status advised waiving both peers. That breaks P40 and P20. Peers that have all been replaced by newcomers do the same.

**Cause.** Rosters travelled only inside sessions, and a session needs a key that the other side's roster lists. [H1](bug-h1-rotation-lock-out.md) had mended only the case in which the old key still exists.

**Fix.** Rosters prove themselves, so they need no known sender. A node whose key is refused [briefs](../src/net/README.md#briefings) that peer on a second connection, and the peer checks the steps as it would any member's.
The side with the newer roster calls, since only it knows where the other is. Keeping old keys until everyone has the new one would have let one absent member stop a rotation.

**Tests.** `AbsentMember.…`, and `Briefing.…` and `Listener.…`.

**Cost.** A new exchange on the port for keys. Whoever knows the network's id, or has seen its server name in a key exchange, can make a node hold and check 32 KiB in each call, and 4 MiB every five seconds.

## A fault in the fix

**Found by** a second reader of the fix, on real processes.

At first every briefing took a turn, one in five seconds. A stranger who kept calling took them all, and the member was still locked out after 90 s.
Now a briefing of up to 32 KiB needs no turn, and a long chain comes in such parts. The test is `Listener.TakesAShortBriefingThoughAnotherCallerHasJustHadItsTurn`.
A stranger can still delay a single step that is longer, and a long chain for a member on an overruled branch.

At first the listener also told any caller its roster's version and digest, against P45; a reader of the documents found that. Now it salts the digest, and names no version.
So a dialler that is behind the listener cannot tell, and sends its chain in vain. The test is `Briefing.TellsAStrangerNeitherTheRosterNorWhetherItHasChanged`.

## Its own key was retired too

The absent member shows the key of its own roster. If it went away before its own rotation reached it, and that key had been retired since, no peer briefed it, because a thief of the key would look the same.

At first a retired key was then briefed up to the roster that replaced it. That let a thief at the member's address read rosters, against P45, and is undone.

But the member holds something that no thief of the old key does: the next key, which it made for its rotation. So once a listener has had its key refused, it shows either of its keys in a briefing,
by lot. A retired key gets nothing. A node that holds only that could not take part under the newer roster anyway.

The tests are `OutdatedListener.…` and, on real nodes, `AbsentMember.GetsTheRostersThoughItsOwnKeyIsRetired`. The cost: while `member.key.next` is there, half of the briefings may fail, and each is tried again after five seconds.
An absent node of an earlier release shows only its old key, and needs the newest roster file and a SIGHUP.

## All its peers had moved

**Found by** a tester of upgrades, on real processes.

A member lost its disk, and started with a roster file in which no peer's address was right any more. It called in vain. The peers still had sessions with it, and so would have called only to renew those,
up to an hour later. Status advised waiving them all. Peers that have all joined since that file are in the same position.

**Fix.** A node that has ever moved, or is no founder, dials a peer that has fallen silent, until one exchange succeeds. The briefing does the rest. Any other node can be called under every roster.

**Tests.** `KeyringTest.DialsASilentPeerUntilOneExchangeHasSucceeded` and, on real nodes, `MovedMember.FindsAPeer…`.

**Cost.** The member waits 15 seconds or more. Such nodes dial a dead peer, and log that, as they would after a restart. A peer that only listens costs one exchange each time that it falls silent.
