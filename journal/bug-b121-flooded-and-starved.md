# B121: on a starved host, false frames held up the other streams

**Found by** `HostileFlood.OfEveryKindOfFrame` [on an overloaded machine](unsteady-tests.md), with false `Sent` frames.

**How it showed.** The honest streams stood still at the victim for over a minute. We printed the victim's gaps once a second, on one core with six busy loops.
It could afford two requests a second. Each stream had 400 to 1,800 false gaps, many of one byte, and nearly every request went to those.
That run lost few true bytes, and did not stall. So the causes below are shown in unit tests, and that they made the first stall is an inference.

**Causes.** A late host has one small budget of requests, and an answer earns three more. Others could spend it in three ways.

1. Every chunk that came twice was charged to it, whoever had caused that. A few copies a second, from a member's flood or from an origin that took its late relays for stalled, left **no request at all**.
2. `Sent` frames ground a gap into crumbs, and each took a request.
3. What an answer had earned went to all streams in turn, and so mostly to false gaps.

**Fix.** Only answers that the node has asked for count as its waste. Adjoining gaps that fit one datagram take one request. And while requests are scarce, two of the three that an answer earns go to its own stream first.

| a host with two requests a second | before | after |
| --- | --- | --- |
| requests in five seconds, while a chunk comes again every 20 ms | none | some |
| requests for a megabyte that begins with 8,000 crumbs | 8,015 | under 1,000 |
| time for a megabyte, beside false gaps in six streams | 23 s | 9 s |

**What failed.** Joining gaps up to eight datagrams also joined true losses. In `eight --cores 0.5` the p99 of eight seeds then reached 944 ms, against 741 before.

**Tests.** `Requester.AsksOnALateHostThoughChunksKeepComingTwice` and `StarvedRequester.…`.

**Cost.** No format changes. A chunk that arrives after the answer which replaced it is no longer charged, so a late host may ask somewhat more.

**A test that proves little.** `HostsThatWaitForACore.ShareByWeight` asks for a ratio over 2.5 with seed 1. Over forty seeds its median was 2.51 before this change, and 2.49 to 2.54 in four variants of it.
So any change to repairs fails it one time in two. At least three of those did, and the one that we kept does not, which says nothing for it.
