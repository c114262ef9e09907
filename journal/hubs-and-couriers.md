# All pairs talk, but few pairs meet

## The problem

An origin must hear from every member: what it holds, for receipts and trimming, and that it has synced the origin's counter. Among 1,000
members that is half a million pairs. A key exchange costs about 1 ms at each end, so meeting them all is 1,000 core-seconds, and a
datagram for each heartbeat is mostly header. The same need arises in a small network when two members cannot reach each other.

## Options

| option | why, or why not |
| --- | --- |
| Hubs report the minimum over their members | Small, but a hub could then make an origin trim early, or claim a false "delivered to all". Not built. |
| A committee of witnesses for each origin | It weakens "a majority" to a majority of a few, and does nothing for trimming. Not built. |
| Heartbeats stay pairwise, and a third member carries them | Chosen. One mechanism serves both needs, and custody cannot tell the difference. |

A carried heartbeat has an eight-byte tag under a key that only its two ends have, so a courier can delay it but not alter it. Up to 96
members, all talk directly and use couriers only around cuts. Beyond that, members elect themselves hubs, large uplinks first, until the hubs
together have 64 times the candidate's uplink. The others hand all their heartbeats to the nearest hub, which bundles them by addressee.

On `thousand` in the simulator, control takes 1.0% of the smallest uplink.

## What it costs

Control at each node still grows with n, so the period does too: five seconds at 1,000. Everything that waits for a heartbeat is that much
slower there: "delivered to all", noticing a dead member, and a downlink's news. Stalled relays and loss do not wait for it.

## Wrong guesses

- In the first simulation of `thousand`, origins were allowed 1.5 kB/s on a network that was 4% used. We suspected the couriers, then the
  downlink estimates. It was demand: each origin went on reporting the last batch that had waited, and a thousand of those filled a downlink.
- A courier counted as reachable for 25 s after its death, longer than its members count as alive. Now one missed heartbeat is enough.

## What the fault simulator found

For a long time its networks were too small to elect hubs. With the threshold lowered to two members, 29 of the first 600 seeds stalled.

| the fault | the cure | stalls left |
| --- | --- | --- |
| The one member that reached everybody was no hub, so it carried nothing. | Neighbours that disagree for long on having a majority both become hubs (`bridge.h`). | 15 of 1,500 |
| A member heard hubs that could not hear it, and relied on them. | Without a path both ways it elects itself, and a majority must hear it too. | 7 of 3,000 |
| One very large member was hub enough, and it was hostile. Its death would have stopped all for a minute. | Never fewer than six. | |
| A hub with a path to no other hub had its majority, but never heard one member that was no hub (seed 2825 at 5887b96). | It counts as having no majority, so its neighbours become hubs. | |
| A chain of three hops, with two members that are no hubs. | None. These seeds now leave one member that reaches all, and the guarantees say so. | 0 of 8,000 |

Comparing how many members each neighbour hears would find the chains too. But one flapping member would then make a thousand hubs, so we did not build it.
They are now found by [the member that lacks them](bug-h15-withholding-hub.md).
One of the last 8,000 seeds found something else: a halted origin told a producer's highest number from one of its two histories. It now refuses.
