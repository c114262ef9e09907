# Busy streams were not trimmed

**Found** in the lab: with a retention of 10 s, sixty healthy nodes held about 100 s of data. In `rolling-upgrade` they erased nothing in 195 s.

**Wrong guesses.** We suspected the rounds of 7.5 to 10 s, and the sizes of segments. A first simulation, in which all streams had one rate, trimmed in time.
The status of one real node then showed that the 100 s were a mean. Its quiet streams held 25 to 35 s, and eleven busy ones had never been trimmed.

**Cause.** A watermark counts only if its block is on the voter's copy. For a height that it has not noted, the voter must read that block. An origin's own watermark is such a height, unless the stream is so quiet that every block is noted. After a restart all are.
The voter began those reads only when its list was due. If any other stream had risen, it signed at once, without them. A round later the watermarks were new, and the same happened.
So it takes a round that is longer than a member needs for a new watermark. The engine's tests and the fault simulator have rounds of one or two seconds, and few of their streams are busy.

**Fix.** When its list is due, the voter takes a sample of each stream's watermarks, and keeps to it until it is read. Watermarks last, so an older one is as good.
It waits up to half a lease for all samples, and one that takes longer counts in the next list. Nothing changes on the wire, and no more lists are sent.

| we did not choose | why |
| --- | --- |
| Reading each watermark as it comes | Among sixty, some list is new in nearly every tick. A voter that has restarted would never have them all. |
| Signing again when a read ends | It doubles the lists of floors, which are most of trimming's traffic. |
| Origins that note their own checkpoints at round heights | It does not help after a restart. |
| Rounds in step, at all members | It would save two thirds of a round, but among sixty each node would get about 400 kB at once. |

The age of the oldest batch, with a retention of 10 s. Each is one run.

| | before | now |
| --- | --- | --- |
| sixty real nodes, `five-continents --load-factor 0.04`, on a busy machine: any stream at one node | 120 s, the whole run | 46 s; mostly 20 to 38 |
| the largest disk in those runs | 384 MB after 120 s | 161 MB in 100 s |
| 28 simulated members, for 45 s | 27 s | 21 s |
| the same, with a restart every three seconds | 34 s | 27 s |
| 200 simulated members with 16 voters, for 210 s; a round is 80 s | not run to its end | between 20 and 103 s |

**What is left of the lag** is two rounds and about a lease. The least of many watermarks is a round old, a quorum's floors take most of another, and the rest is the announcement's confirmation and two writes.
`plan` counts six rounds and a lease, which also covers a stream that stands still and needs walks.

**Checked again (B188).** Outside tests of 0.6.0 had found four members hours late at the default retention. With this fix that case trims in time.
A cure that remembered heights would have had to drop them in three cases. A sample remembers blocks instead, and places them on the copy anew each time.

| case | why a sample is safe |
| --- | --- |
| The copy loses those blocks. | Their marks are forgotten with them, so the sample counts as 0. |
| A key is retired. | That takes a roster, and every roster clears the samples. |
| A watermark falls. | A sample lasts only while it is read, so it is like a list that comes late. The member's announcement does not fall. |

Sixty simulated members with twelve uneven streams and a retention of 10 s held at most 25 s of a busy stream, in one run of 80 s. The largest store was level from 30 s on.

**Tests.** `TrimmingLag.AQuietStreamDoesNotTakeTheTurnsOfBusyOnes`, `TrimmingLag.StaysBoundedWhileMembersRestartInTurn`.

## A late stream

The outside script for B188 still failed in one of four runs at db40535b. The busiest origin kept its own stream for 29.6 hours, where 28.8 are promised, while it held the others for 24.8.

**Wrong guess.** We had blamed the busy machine. Four simulated members with a retention of 100 s and one uneven stream show the same.

**Cause.** A watermark and a floor can stand only at a checkpoint, and there were two kinds of wide gap between those.

- A node notes 64 of each stream, and drops those of the least round heights. Its own stream it notes wherever a tick finds the end. So those went at random, and left gaps of several steps.
- After a start none is noted. The node walked to a new one only once it was four steps behind, which can be an eighth of all that it keeps.

**Fix.** A checkpoint now counts for the roundest height since the one before it, which changes nothing for other members' streams. And a walk begins at two steps, unless the retention is so short that rounds decide the lag.

The greatest age of a batch, in hundredths of the retention, over eight rates. The promise is 120.

| | no restart | all restart in turn |
| --- | --- | --- |
| before | 117 to 122 | 118 to 129 |
| even thinning alone | 113 to 116 | 118 to 129 |
| and walks from two steps on | 113 to 116 | 113 to 116 |
| and an origin that notes just past the round heights; not kept | 113 to 115 | 112 to 116 |

At first two steps held at any retention, and `TrimmingLag.StaysBoundedWhileMembersRestartInTurn` failed by 0.2 s. Over four phases of the members' starts it gave 16 to 18 s, against 17 before: there the worst node is one that has just started, in the quiet stream too. So the further walks bought nothing.

**Tests.** `AnUnevenStream.…`; both fail without the fix.

**Cost.** After a start, the same blocks are read in twice as many walks.
