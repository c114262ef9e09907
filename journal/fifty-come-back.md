# When fifty of a thousand come back

## The problem

With fifty of a thousand members killed for ten seconds, a restart took 25 s, and the machine stayed full long after. We took both for a
want of CPU. Traces of single pairs, and of the hubs' own reports, showed faults that only a five-second heartbeat makes dear.

## What fed on lateness

**The hubs believed that their uplinks had shrunk.** A stamp bears the time at which the turn began. A hub that lost its core before it sent seemed
to its witnesses to have a queue, and halved its estimate. A link that is a tenth used never climbs back. After two minutes, 34 of the 50 hubs
thought that they had half of their 200 Mbit/s or less. They fanned out that slowly, and some stepped down, which left the others more to carry.
This began before any kill, and may be why one healthy run in two missed its p99.

Now the caller says when a turn's datagrams have left, and that much comes off the queue that their stamps report (`measure/send_delays.h`).
The simulators have no such delay.

## What waited for a heartbeat

| the fault | the cure |
| --- | --- |
| What was urgent waited up to half a second at its author, and half a second at its courier. Then a thousand posts left in one burst, more than a small uplink's buffer. | The first go at once, and then 128 every 60 ms (`hurried.h`). The most in a second is about the same. |
| A carried note counts only if it echoes the peer's heartbeat, which a first one cannot. Nothing sent the second. | It follows the peer's first note. |
| Whatever reaches a node before it has the sender's keys is lost. | It repeats its claim to those who have not answered, the less often the more they are (`reminders.h`). |
| For 25 s a restarted hub was written to directly, under keys that it had lost. | A hub that is silent for a heartbeat is written to through another. |
| A new hub was its neighbours' courier at once, and dropped what was for members that it had not met. | It says that it is still meeting, and is chosen last. |
| A node that was dead for long is sent only heartbeats, and the first from each hub merely makes it dial. | Hubs send a silent member a second, a quarter of a period later. |
| A wiped node took itself for a founder, who does not hurry. | It hurries. |

No rule of the start changed: who must answer, for how long an answer counts, and the wait for stragglers. So with any member dead, a
restart still takes two heartbeats more.

## What made it a storm

- Each hurried note made its reader write its record and sync its replicas, and each write composed a thousand notes anew: 9% of the machine.
  Now a write is brought forward only if it concerns that peer, and renews only the notes that it changed. A start asks for no sync.
- Five hubs came back, and exchanged 5,000 keys in the same seconds. Now, while the others manage, a member waits four to twelve heartbeats
  after its start before it becomes a hub.
- That showed an older fault. A large member that was no hub found its own uplink the quickest relay, fanned out without keys, and dialled everybody. Now only
  hubs fan out for speed. This has a price: among 200 equal, lightly loaded members, the simulated p99 rose from 150 to 235 ms. The simulator
  does not charge for the key exchanges that had bought it. Under load nothing moved.

## The runs

`thousand` with `lab/fifty-kills.toml`, seed 1, **shortened** to 20-50 s of warm-up and 35-75 s scored. One run each, with some lines of logging added, and beside
other work: the idle part of the machine before the kills varied from 15 to 35%, which moves these figures as much as some steps do.
None had a violation.

| | a start settles in, s | caught up in, s | bystanders' p99, ms | refused |
| --- | --- | --- | --- | --- |
| before (`2148f36`) | 24 (one node) | 21.6 | 3,218 | 133 |
| the stamps, and the table but for new hubs and second heartbeats; pauses between reminders doubling | 6-17 · 6-10 | 16.2 · 6.5 | 613 · 1,469 | 76 · 73 |
| reminders as they are (`a672498`) | 6-16 | 9.0 | 647 | 58 |
| fewer notes composed (`8b3d20e`) | 8 to over 20 · 7-19 | 8.1 · 15.6 | 2,118 · 1,522 | 86 · 71 |
| new hubs carry last and wait their turn; fewer writes | 5-7 | 8.9 | 694 | 51 |
| only hubs fan out; fewer syncs (`9e9abf2`) | 6-7 | 8.9 | 640 | 57 |
| all of this (`90d902b`); seed 2, 60 s and 60 s, no logging | | 8.4 | 750 | 83 |

Saving begins a second and a half after settling. In the last two runs the machine was full for about five seconds. The p99 of all batches cannot be
under the ten seconds for which receivers are dead, nor the refusals none: a batch's deadline is two seconds.
The bystanders' p99 still **misses** 600 ms. In the last run, one second long before the kills had a p99 of 6.1 s, and one long after of 3.8 s.
We did not find out why. A stream's last datagram, if lost, is missed until the next heartbeat or gossip, which would take about as long.

**One member alone**, seed 2, shortened likewise: wiped for 3 s, it settled in 4.1 and 4.4 s. Killed for 25 s, it settled in 9.3 s, and in 7.1 with the hubs'
second heartbeats; the bystanders' p99 was 497 and 439 ms. That is still some twenty round trips, not a few. A node learns of each hub only by failing to read it,
and a courier carries nothing to a member that it has not heard lately. Remembering the hubs on disk would be the next thing to try.

**Healthy**, at `a672498`, seed 2, 30 s and 40 s: p99 429 ms, none refused, 50 MB, ten cores idle, control at most 1.86%.

## What we did not do

- **Another library for signatures**, which are a third of a healthy run's work. One check takes 48 µs in libsodium, 55 in libdecaf and 41 in Crypto++.
  That would free about one core in 32, for a second opinion on which signatures are valid.
- **Tags in place of signatures**, one for each receiver. A node would then store blocks that it could not prove to a third.
- **Less control.** A small member sends 1.1% of its uplink, and 320 kB more each time that all fetch its checkpoint. Hubs send up to 1.8%.

The rest of the profile is flat. Most of it is the waking of three threads for each turn's few blocks.
