# H15: a hub interrupted saving, and chains of paths were not found

**Found by** the outside review of 88358b7.

Both concern networks that elect their hubs, as those above 96 members do.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A hub dropped the heartbeats that bore an attestation and carried the rest. Its members' saving came and went. | A member left its nearest hub only when the addressee stopped hearing it altogether. | A node whose lease runs short, or that is starting, says that it is **overdue**. Every control message from it and to it then takes a second forwarder too, drawn by lot. |
| Under lasting cuts, a minority with hubs of its own got nothing, although one of its members had a path to one of the majority. | Neither was a hub, so that path was never tried. | A member that stays overdue for six spans of liveness **searches**: it is a hub, without relaying, until it is overdue no more. Those at both ends of the path then become a bridge. |
| A start that needed everyone waited for a member that only an ordinary member could reach. | Only hubs carried messages to members that are no hubs. | The searcher's second copy goes through any neighbour, which passes it on even to a member that it has not met. |

Leaving the hub, as we first meant to, would have been cheaper. But under cuts the nearest hub may be the only one with a path, and nothing tells
that one from a hostile one. A second copy can do no harm. It comes out of the retry budget, so a late host sends none.

**The tests.** `WithholdingHub.DoesNotInterruptTheSavingOfAMemberThatHasOtherHubs`, `Forwarder.IsNotTheOnlyWayWhileEitherEndIsOverdue` and `ChainOfPaths.…`.
The fault simulator has lost two excuses, a start to which no hub led and a network whose hubs were all liars, and now also cuts networks with elected hubs down to chains.

**A fault in this fix,** found by a second reader. A member that falsely said it was overdue could make every member exchange keys with every other at once, which is
what hubs are there to avoid. A forwarder now tries one new stranger in a heartbeat for each author: `Forwarder.TriesOneNewStrangerInAHeartbeatForAMemberThatSaysItIsOverdue`.

**A hub that carried every heartbeat, and stored nothing.** **Found by** the fault simulator, seed 30107021. Cuts left a member one hub, a newcomer that could take no stream yet. It heard everybody through that one and kept its lease,
so it never searched, and no stream reached it or left it. A member that reaches fewer than six hubs became one itself only while it missed somebody; now it does anyway, unless its host is too late to afford the keys:
`Hubs.AreTooFewForAMemberThatReachesOneThoughItHearsEverybody`.

**Hubs that all supplied false blocks.** **Found by** the fault simulator, seeds 30146451 and, in `conspiracy`, 32001044. It draws one hub by lot where a real network draws twelve, and both of a member's hubs were liars.
The member asked them in turn for ever, although the origin was within reach. After eight false blocks in one place it now asks the origin too, at the price of an exchange of keys:
`Holders.IncludeAnOriginThatIsNoNeighbourOnceTheNeighboursKeepSupplyingFalseBlocks`. Not after a few refusals: those come with any overload, and a thousand members would then call one origin at once.

**The cost.** Heartbeats have a new flag. An overdue node's forwarded control traffic doubles. A searcher exchanges keys with every member that it reaches, so when a long cut
heals, each member of the minority does. A member that falsely says that it is overdue can make others exchange keys, at that pace. We did not measure those among a thousand.

**What is left.** A control message still crosses only one other member (But 7). In a network of over 250 members, one that has had no lease since its very first start is not counted as overdue, since all are founded at once.

**Hubs that all supplied nothing.** **Found by** a reader of those two fixes. A member whose six or more hubs carried every heartbeat, and no byte of a stream, waited for ever, although the origin was within reach.
After fifty attempts at the same bytes it now asks the origin too, and goes on doing so until a hub supplies some again: `ChainOfPaths.ToAnOriginThatIsNoHub…`. Hubs, and so all members of a small network, ask as before.
An origin that announces bytes and supplies none is so called by every member, once.

### What is left of that

If the origin is dead too, only other members that are no hubs may have the bytes. They are not tried, so the member waits until a hub has them. That breaks P20: `KnownIssueOfEmptyHubs`.
Asking such members in turn, at the pace of a search, might mend it. We tried that through the forwarders, after fifty attempts and at one request a heartbeat. The test's reader still had nothing after its minute, and we did not find out why, so that was taken back.
