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

## What is left

The outside script for B188 still failed in one of four runs at db40535b, on a busy machine. The busiest origin kept its own stream for 29.6 hours, where 28.8 are promised, while it held the others for 24.8.
Its age had grown for five hours, so that stream missed several rounds. That was not traced.
