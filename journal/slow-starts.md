# Why a wiped node took a minute to start

## The problem

`ordinary-day` allows a restarted node 5 s until it saves again. One run took 14.7 s, and we did not know which start that was.
The next run kept its logs and each second's status. Every start settled within 2.2 s, but for the wiped node's, which took **60 s**.
It had fetched 250 MB of the others' streams after 17 s, and 25 kB of its own 8 MB.

Three members were down, so the first megabytes of each stream were only on its keepers. For any other stream, every fifth request went to the origin, which is one of them.
For its own, the node asked neighbours, who had trimmed those bytes, and a keeper only by lot. After 4 s without progress it took the block for a false one, and began again.

The roofline is three round trips for the keys, one for the request, 0.3 s for 8 MB, and two to commit the epoch block: 2.1 s if all are 300 ms away.

## What each change gains

| change | measured with | before | after |
| --- | --- | --- | --- |
| Keepers take the origin's turn, and the first two attempts | the lab, seed 61 | 60 s | 10.6 s |
| They are asked after *every* refusal, and the others' refusals no longer narrow the window while a keeper supplies | the same, on another machine | 10.6 s | 2.1 s |
| The second for silent members' tails runs while the node catches up | the lab: until a node settles after a loss of power; two machines | 2.0 to 2.2 s | 1.4 to 1.6 s |
| A floor is fetched once all members that are up, and a quorum, have confirmed the roster | `AStartBesideADeadMember`, in simulated time | two leases, by the code | 1.4 s |

The last wait was two leases whenever anybody was down. It guards against stolen keys of an old roster. But a quorum of those could commit anything at that node anyway, so it now applies only while fewer agree, or somebody names a newer roster.

`tallyrun-lab run scenarios/ordinary-day.toml --drain 80`, on a fresh 32-core machine:

| commit | seed | `resume_s` | bystanders' share; p99 | the three absent members catch up in |
| --- | --- | --- | --- | --- |
| `e142fabc` | 61 | 2.1 | 0.996; 419 ms | 50 s |
| `e142fabc` | 62 | 2.1 | 0.997; 416 ms | **over 80 s**, so the lab counts 138 batches as missing |
| `e142fabc` | 63 | 2.3 | 0.997; 420 ms | 49 s |
| with the next change | 62 | 2.8 | 0.990; **641 ms**, while the host took 1.6 cores away | 25 s |

The slow catching up was of the same kind. A returning member got trimmed bytes only from their origin, and its neighbours' refusals could narrow its window to 90 kB. At 280 ms that is 80 s for the largest stream, which fits, though that run was not traced.
Now any node that is behind asks the keepers too. It then fetches 23 MB/s on a downlink of 25.
We ran that seed again where no CPU was stolen, but only its first 39 scored seconds, with the wipe and the backup: 2.4 s, 0.997 and 419 ms. So the 641 ms were probably the host's.

## Wrong guesses

- *14.7 s is two leases and a start, so it is the wait for floors.* The sum fitted, and that wait was real, but this scenario has no floors.
- *Asking the keepers first is enough.* In a test with 20 ms between all members it gave 1.1 s for 9.9. In the lab the far keepers' keys come last, and the first attempts are spent by then. The test now puts them 300 ms away.
- *The lab's test of every kind of event failed because of a slow start.* Under ASan on a starved machine one site saved again after 24 s. We got the same by confining five such nodes to one core:
  they then carry about a fifth of the load, and the wiped node's log waits like everything else. The ordinary build takes 1.9 s on a busy machine.
  So the test counted the machine's speed. It now waits until each node has saved as many batches after the last fault (`--saves-afterwards`).

## What is left

- A wiped node fetched its whole log before it saved. [It now begins near the end](a-long-log.md).
- On a host that is short of CPU, a node's own log is requested first, but not verified first.
- Orphans return at one window of about 70 kB in a round trip. No start waits for them.
