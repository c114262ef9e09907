# Trying to break the order, and the rest of 0.6.0

A reader who wrote none of it read the code for holes, and provoked them on real processes on loopback. The machine was very busy throughout.

## What broke

| | |
| --- | --- |
| [Orphans in a cut](bug-orphans-in-a-cut.md) | two orders, within the bound. Found by reading, and shown only in the test network |
| [A stale resumption](bug-stale-resumption.md) | two orders, after a last resort that nobody refused |
| [A rewind to a cut](bug-rewind-to-a-cut.md) | a restored ledger lost batches |
| [A crawling backlog](bug-crawling-backlog.md) | catching up took 17 times as long |
| A reader of the order for whom the node had no room waited in silence. | It is told, also when its user is unknown. |
| A `consumer set` that failed left a consumer that held back all trimming, without a word. | It says so. |

Random faults found only the fourth. Each of the first three needs a sequence that nobody would draw.

## The order under random faults

The retention was 4 s. All members but one saved, and each had a ledger with a named consumer: half through Python, half through `tail`. The judge compared each cut's batches and digest, and looked for every confirmed payload exactly once.
One fault followed another, once all had healed.

| members | faults | how many | cuts | batches |
| --- | --- | --- | --- | --- |
| five, twice | kills, pauses, wiped and restored stores, lost and damaged pages, full disks, other voters and quorum shares, newcomers, removals, `close --trim` | 59; 56 | 3,591; 3,518 | 36,570; 38,477 |
| five | wipes, newcomers, removals, other voters | 35 | 1,764 | 26,716 |
| three; two | kills, pauses, stores, pages, full disks | 38; 30 | 2,096; 965 | 16,965; 4,489 |
| seven, three of them on 0.6.0 | suspensions and longest lags beside orphans, kills, other voters | 11 | 3,142 | 63,856 |
| five, two of them on 0.6.0, the others with the new signing of floors | as in the first row | 40 | 2,677 | 47,996 |
| five, with these fixes and the stable cuts | the same without pauses and quorum shares, and with suspensions | 31 | 1,928 | 28,457 |

No cut differed, and no batch was missing or repeated. Readers were told `OUT_OF_RANGE` only while a suspension or a longest lag was in force.

## What else held

| we tried | |
| --- | --- |
| Turning the order on under load and trimming, up to 5 s after the proposal, beside a dead, wiped or suspended member | It began at all five in each of twelve runs. It cannot be turned off. |
| The settlement example through 34 faults: up to all twelve processes at once, PostgreSQL by SIGKILL, and nodes wiped while only they held payments | 2,033 payments, and equal books. |
| A producer and four readers that knew both nodes of a member, through 14 kills, stops, pauses and wipes | Each had the same 13,454 batches once. |
| Three wipes, two of them with a foothold, killed halfway and also taken back to 0.5.0 | No batch was lost. In the hole, `Seek`, `Fetch`, `Await` and `tail --from oldest` waited. |
| A removed member's stream, with a longest lag of 3 s and a wiped holder | All kept it until `close --trim`. |
| Four producers that left gaps and repeated numbers, while `set-gaps` changed and nodes were wiped | 25,851 saved once, 11,049 repeats answered, 2,238 `overtaken`. |
| Forty stalled, slow or cancelling readers of cuts of 16 MiB batches, and floods of `Commit` with a cut (B143) | A node with a limit of 256 MB reached 67. |
| A standby left on 0.5.0 when the level rose | It saved nothing, and took over once upgraded. **But it went on saying that it would take over,** and then blamed the voters. Nothing names it. |
| Another user binding the held ports, by six addresses and six sets of options (B132) | Never got one. |
| Fourteen `Host` headers (B142) | No name that a browser can send passed. Malformed ones that begin with `localhost:` or `[::1`, and a second header, do. |
| Costly JSON and rosters of up to 4 MB (B145) | At most 70 MB and 0.2 s. |
| URIs with a PIN, a secret and a key of small order in the wrong options (B135, B136) | None was shown or taken. One with both its scheme and `pin-value` misspelt still names a file. |

Not tried: liars, losses of power, real tokens (B133, B134), B137 to B141, and the memory of many producers (B144).
