# Half an hour in which somebody is always down

**The question.** Do sixty real nodes keep going, catch up and free their disks with no operator, while three or four are always down, one is wiped, and thirteen lose power for a minute?

One run of `b01a4699`, on a virtual machine with 32 AMD EPYC cores, of which 15 were idle and 0.9 stolen:

    tallyrun-lab run scenarios/long/somebody-is-down.toml --scale 0.5 --drain 120

Origin logs were on a disk, and replicas in memory. The disks had no quota, so we only compare what they held with the plan.

| | |
| --- | --- |
| violations | none, among 1,258,061 saved batches and 195 restarts |
| lost | one batch, which only the wiped disk had. A receipt of *saved* allows that |
| bystanders: share; p99; the slowest batch | 0.975; 519 ms; 36.7 s |
| a restarted node saved again, as the lab scores it | within 2.9 s |
| caught up: the thirteen; the wiped node; the slowest other | in 116 s; 47 s; 43 s |
| a node's disks: the most; in the end | 832 MB; 384 MB. Half of what `tallyrun plan` gives for the whole rates and an absence of 100 s is 900 |
| each stream at three nodes, after two calm minutes | 52 to 70 s of it, for a retention of 20 s. Nobody pinned any |
| the largest node | 110 MB and 0.27 cores |

Nobody ran a command, and everybody caught up. What is not good:

- **The wiped node raised a false alarm,** four times in 26 s: no member had "yet supplied the damaged bytes" of its own stream, with advice to move the log aside. It passed by itself.
- **Its new epoch began 19 s after its start,** though its log went on after 2.4 s. The aim for a wiped node is 5 s. We did not trace this.
- **The disks shrink to three retentions,** not to one.
- We did not trace the bystanders' slowest batch. The origins that go down while they hold a saved batch stay away for 32 s.
