# Overload fed itself, and limits stuck

## A thousand members that are short of CPU

At a2d779ac, `thousand` on 32 cores (400,000 signature checks a second) never caught up with the first half minute of its load. We traced four nodes in one shortened run.

- **The start is the trigger.** A key's first signature costs a full check and a table, several times a later one, and every node meets 2,000 keys in that half minute. That is from the profile, and was not tried apart.
- **Two bytes in five were duplicates** from the first seconds on. The hubs do ten times a small member's work on the same share of the machine, so they fell silent for longer than the
  lateness that they had last reported. Origins took 46 relays a second for stalled, at 43 blocks a second, and each such chunk went to a thousand members twice.
- **The plan said 12 kB/s, and the origins saved 50.** A block is paid for after it has passed. An origin with one batch in fifteen seconds has always paid, whatever its rate.
- **Hubs' downlink estimates fell to an eighth** when their sockets overflowed, and stayed there, since only a well-used link climbed.

### What we tried

The variants are environment switches in 9d1f7aee. Simulated: 125 members with the whole load of `thousand` lose half of their cores for 12 s, with four seeds.

| | p99 in the shortage, s | duplicates, % | requests a second |
| --- | --- | --- | --- |
| before | 5.8 to 7.4 | 2.6 to 4.4 | 456 to 812 |
| `G`: patience grows with the hubs' lateness | 5.6 to 6.9 | 1.7 to 2.5 | 708 to 1,014 |
| `L`: a quiet stream begins at a random point of a block's time | 5.8 to 7.8 | 2.6 to 4.6 | 456 to 750 |
| `R`: duplicates are not charged to the requests' budget | 5.3 to 6.0 | 3.8 to 5.9 | 767 to 1,249 |
| `M`: a relay reports its queue at the speed of its last rounds | 6.4 to 8.5 | 3.4 to 8.5 | 466 to 571 |
| **`G`, `L`, and `S`: the intake follows the whole lateness** | **1.5 to 3.0** | **0.0 to 1.3** | **4 to 392** |
| those and `M` | 1.4 to 3.1 | 0.0 to 1.4 | 4 to 403 |

`S` is the gain. Without it nobody lowered an intake, since a host that waits for a core has no *backlog*, and so `L` had no rate to enforce.
[The backlog](bug-starved-repair.md#a-wait-for-a-core-was-taken-for-a-backlog) is still the signal in a small network, or while most hubs are punctual.
The price: sixty or more members, most of whose hosts other programs keep late, throttle themselves until [the limit is taken back](bug-h4-other-programs.md).

One shortened lab run with `G`, `L`, `R`, a slower climb of the intake, and the drift below had 0.13 MB/s of duplicates, 1.5 requests a second and no violation, and was rid of its backlog within 25 s.
That climb then kept it at the floor for 50 s, and broke the test that an idle host opens within two heartbeats. It was not kept.

[The code that we kept](figures-with-votes.md) drains in all three seeds on 32 cores, but misses 600 ms in each. Apart from the tests, we have not compared other scenarios with and without these changes.

### What failed

- **A simulated machine that shares its cores by process,** so that hubs starve first. It collapsed as the lab does, but also kept one hub from running for two minutes, which no scheduler would. We did not keep it.
- **250 members on four cores,** as a cheap stand-in for a thousand on sixteen. The lab took 1.2 of the four, and all eight variants delivered nothing.

### Sixteen cores are too few for the heartbeats

With all switches on, a thousand nodes on 16 cores refused five batches in six, and still filled the 13.2 cores that the lab left them. Every pair exchanges a heartbeat in five seconds.
That is 200,000 a second and 46 MB/s, at any load, against 93 MB/s for the whole load's copies. The profile is flat: no function of that path has 1%.
No admission rule can cure that. The heartbeats carry each pair's lease and holdings, so they can become rare only once leases and trimming go through the voters alone.

## A member that stayed behind after its downlink was narrow

On a busy host, a member took in 0.06 of 10 MB/s for seven minutes. The flow simulator shows it with `--crowded 10`: 0.03 MB/s for 45 s, on an idle link.

We guessed the downlink's estimate, and that was only a small part. The member was muted, so it received only what it asked for. A late host's budget of requests is a tenth of the datagrams that it receives,
plus three for each answer, less one for each duplicate. Having seen loss, and being far from its peers, it asked two holders at once. The second copy cost more than the first had earned, and
the budget stayed at two requests a second. With so little traffic, the memory of the loss hardly faded.

24 random small networks, each with one downlink at 0.1 to 2 Mbit/s for 12 s. The figures are the seconds after that until batches took under two seconds again; 61 is the end of the run.

| | punctual hosts | waits of 10 ms: mean; worst | waits of 30 ms: mean | runs of 72 that never drained |
| --- | --- | --- | --- | --- |
| a2d779ac | 3.9 | 13.2; 61 | 37.1 | 5 |
| an unused downlink drifts back, as an uplink does | 3.8 | 12.3; 61 | 32.8 | 5 |
| duplicates are not charged to requests | 3.7 | 10.3; 49 | 33.5 | 0 |
| a late host asks only one holder | 3.7 | 7.0; 16 | 32.4 | 0 |
| **that, the drift, and `G`, `L` and `S`** | 3.8 | 7.1; 17 | 29.2 | 0 |

With waits of 30 ms, many of these networks are saturated even without the fault; in the two that we traced, the member gained steadily.
That the real run had this cause is an inference from its rate. The damaged block of 16 MiB that stayed unmended draws on the same budget, but we have not reproduced it.

These changes add one mechanism and remove one option, so the control system has not become smaller.
