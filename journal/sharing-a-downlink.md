# Sharing a full downlink

## The problem

Three members with every link full [could stay seconds behind after one loss](full-rate.md#the-machine-was-not-all-of-it). We had blamed the machine,
but the flow simulator did it too. Three cures had failed, each aimed at what a trace of one line a second suggested. So we printed one member's state
ten times a second: what it invited, asked for, received and dropped. That showed several faults at once.

A fast member's memory holds about two round trips of its link. Any hole must be filled within that time, or live chunks are dropped, and become holes themselves.

## What we found

| what we saw | why | now |
| --- | --- | --- |
| The downlink overflowed each time the member had caught up. | It invited the live streams back by what repairs had *arrived*, and paced repairs by what live bytes had *arrived*. Both are a round trip old. | It invites what it is not *asking* for, and asks for what it has not *invited* (`Forecast`). |
| A stall of 90 ms cost two seconds. | The hole was too small to count as being behind, got a tenth of the link, and outlasted the memory. | The origins slow down by as much as the hole needs to close while the memory lasts. |
| At 10 Gbit/s, 620 MB counted as asked for, after one request for 1 MB. | Each dropped datagram made a gap. At 8,192 gaps, none can be split. | The gaps of one moment are joined. |
| A lost answer held up its stream for a second. | Only a timeout told of it. | So does a later answer from the same holder, if datagrams from it went missing. |
| A muted member's memory still filled, with crumbs. | It went on relaying, and kept the first hops. | It does neither. |
| An uplink's estimate crept to 1.25 of the truth, and then overflowed. | While the downlinks bound, nothing checked it. | Past a limit found lately, it climbs only while 95% is used. |

## What each step gave

All is **simulated**, on `full-rate`. *Start* is the first seconds at `--scale 0.5`, sixteen seeds: how many still had a p99 over 600 ms after 8 s.
*Stalls* is `--scale 0.1` with four pauses of 30 to 250 ms in twenty seconds, forty seeds: the mean share, and the geometric mean of the p99.
The middle rows were uncommitted builds, each on top of the last.

| | start | stalls |
| --- | --- | --- |
| before (65e1863) | 10 late | 0.731, 3,021 ms |
| invite by what is asked; lost answers; no relaying while muted | 5 | not run |
| gaps joined; the backlog judged eight times a heartbeat | 1 to 2 | 0.856, 1,441 ms |
| repairs paced by the forecast | 0 | 0.870, 1,307 ms |
| small holes slow the origins | 0 to 3 | 0.910, 888 ms |
| as committed (dd7647b) | 0 | 0.910, 829 ms |

At full scale, seeds 1 to 8 now all give 0.956 to 0.957, though one has a p99 over 600 ms. Before, four of the seven that we ran gave 0.59 to 0.73.
At `--scale 0.05`, 12 of 40 seeds were late, and now none. We chose on these same seeds.

Elsewhere: `crashes` caught up in 12.4 · 12.3 · 24.9 s and now in 11.8 · 12.0 · 11.6, but its bystanders' p99 went from 717 · 657 · 741 ms to
1,365 · 684 · 864. Over twelve seeds of a build just before, that p99 was unchanged (602 to 944 against 604 to 1,206). `stalled-relay`'s rose from 333 to 345 ms.
The other public scenarios did not move.

## Loss that was none

One drawn network repaired 16% of its traffic and lost 0.03%. A stamp that overtakes a train finds its datagrams missing, and they come a moment later.
The sender counted every rise of that count and no fall. So jitter passed for loss, lowered the uplink's estimate, and tripped the breaker for congested paths.
Now only a new high counts (356a9ac). That network went from 0.697 to 0.955, another from 0.792 to 0.936, and `lossy` from 0.924 to 0.935.

## What failed

- **Holding an origin to a part of a downlink's free room**, so that all cannot surge into it at once, cost share on small symmetric networks (0.945 against 0.949), and saved nothing.
- **Taking back an uplink's fall when all its witnesses report a full downlink** made no difference that we could tell from noise. The false fall remains: in one
  of forty small networks with a fault, an uplink was believed to be a ninth of its size for ten seconds.
- **A floor under a relay's capacity** helped a little at full rate. But an origin that is bound by its own uplink then had a p99 of 1.3 s instead of 0.4.
- **Slowing the origins for any hole**, whatever the memory, raised `stalled-relay`'s bystanders from 335 to 385 ms.
- **Letting the forecast replace [the flood's own schedule](collapsing-links.md)** would have been tidier. After a downlink's collapse the p99 was 470 to 480 ms
  against 447, over forty seeds, and we did not find out why. Both stay.
- Asking at once for what a member missed while it was away, and a hysteresis on the memory limit, changed nothing.
