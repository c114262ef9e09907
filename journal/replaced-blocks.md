# A block that was replaced is still signed

## The problem

An origin saves block X, loses its disk before anybody honest has X, and goes on with Y at the same height. That loss is allowed: saved
means one disk. But X is still validly signed, and follows the same block as Y. Two seeds of the fault simulator showed a member that lacked Y
taking X, and delivering it. The fork was then reported, but a ledger had read the wrong batch, and the stream was halted.

- A fence says only how many *bytes* the present start adopts. After one more restart of the origin, X lies within them.
- A member that has lost its disk has no fence at all until it hears the origin.

Our first reaction was wrong: we wrote both into the guarantees as limits, and excused them in the oracle. The second reader of those
changes called them what they were.

## Options

Only the last was built.

| option | |
| --- | --- |
| Take nothing until the hash of the adopted tip is reached | A member that is a day behind would have to hold a day of blocks unjudged. |
| Have the origin confirm each run of old blocks | A round trip for each megabyte of a catch-up. |
| List every incarnation's end in the claim | A node in a crash loop makes that list longer than a heartbeat. |
| **Ask the origin where one incarnation ends** | One round trip for each old incarnation that a member meets. The origin finds it in its log by halves, so nothing new is stored. Kafka mends the same flaw this way (KIP-101). |

An ordinary restart must not cost every member that round trip. So the origin's note names the incarnation that wrote its last adopted block,
and the fence bounds that one as before. A starting node takes nothing of a stream until it has heard the origin, or has settled without it.

Both `ReplacedBlock` tests fail without this: in one the member delivers X, and in the other the stream is halted.

## What is left

While the origin is down or out of reach nobody can say, and its stream must still even out. A played-back X can then be taken, and is
[given up or reported](bug-s7-void-blocks.md) afterwards. Only [certificates](modelling-votes.md) close that.
