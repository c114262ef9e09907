# Voters that catch up, and handovers

## The problem

Commits rested on votes, but three things undid them.

- A voter that had lost its disk voted again at once, for whatever it was shown. Among three voters, one lost disk and an origin that signs two blocks were enough for two commits.
- A roster changed the voters in one step. Old and new voters could each commit by themselves.
- Health came from a roll call of every member, with six standards of proof, a clock of its own and a waiver. It still had two open bugs that contradicted each other.
  A running node stayed healthy beside a *lone holder*, and an *endless origin* kept a restarted node unhealthy. From inside a node those two are the same story: one member names more than it supplies.

The last one showed that the question was wrong. "Does anybody hold more?" has no answer beside a liar. "Could a quorum have committed more?" has one.

## What was built

[The manual](../docs/custody.md#catching-up) has the rules, and [`src/quorum`](../src/quorum) the state machines. One question and its answer serve four ends:
the promise of an epoch, catching up after a start, readiness in a handover, and the health of a running node.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| How does an answer name a tip? | The hash: 35 bytes a stream. The height alone: 2 to 4. The height and the vote's 32-bit MAC. | Voters that are catching up get the MAC, and all others heights. Without hashes the model finds two commits in 117 states. |
| Who paces a long answer? | The voter sends all its parts, or the asker pulls each. | The asker. One question draws one message, so a start amplifies nothing. Among 1,000 it takes a non-voter three to six round trips, and a voter about twelve. |
| Which tip must a slow node reach? | The latest answer, or the first. | The first that is still ahead of it. A node that steadily lags would never reach the latest, and so never vote where the quorum needs it. |
| When does a running node ask? | On signs of lag, as the roll call did, or once in a lease. | Once in a lease. Six kinds of sign went. The same answers carry the end of a handover. |
| How do crash vectors travel? | Whole in each frame: 80 bytes a voter. A digest, and a fetch where it differs: a round trip's stall for each start. A numbered list, with acknowledgements. | The list: one or two bytes a frame. A digest is added only while something is unacknowledged, so a restart does not cost each pair the whole list. |
| What keeps a thief from using up the epochs? | Order them by roster version first, or drop a promise with the key that asked for it. | The second. It was needed anyway: a prepare under a retired key can be checked by nobody, and would have blocked its holder's votes for good. Epochs stay three bytes long. |
| What proves a disk intact? | Only the mark, or also what a start already proves. | The mark, or the operator's word. Peers vouch only for a disk that has never run, or a network could commit nothing until its last founder had started. |
| What ends a handover? | A quorum of signatures, 4.3 kB among a hundred. Or the voters' word, counted like votes. | Their word. Nobody outside needs the proof, and a node that missed it takes a weak quorum's. |
| A second roster during a handover? | It waits, or all sets are in force together. | Together. Signed rosters take effect when they arrive, so they cannot wait. |
| Do votes of the joint configuration count after it? | No, as designed. Or yes. | Yes. A voter would repeat them without any condition, so the end of a handover need stall nothing. Answers must not outlive it: the model finds that in 46,000 states. |
| May a lagging node still commit on a weak quorum's MACs? | Keep that, or demand a certificate. | Kept, for the newest voters only. That a block is committed is true under any configuration, and a certificate rests on the same voters. |

Certificates did not change. The roster's own voters sign what they know to be committed, by whatever quorums, so the offline check needs no notion of a handover.

## What it costs

The rules alone, in one process, with 1,000 members and 16 voters that all start in the same instant on empty streams (`Rejoining.…`, with all members running):

| | sent until all are current, within 3 s of simulated time |
| --- | --- |
| a voter | 4.4 MB, which is 35 ms of a gigabit |
| any other member | 12 kB |

The least that a voter could send is a byte for each stream and member, 1 MB, and 0.1 MB of promises. The rest is one more byte for where it is intact, and a second round, since nobody was current in the first.
These are the plain structs' sizes, without protobuf's tags or the forwarders' copies. No run of a thousand real processes has measured it.

A voter that restarts twenty times a second delays no commit by a step of 50 ms (`FourVoters.AVoterThatKeepsStarting…`).
When four voters give way to four others, on whole engines 10 ms apart with one old voter dead, two commits took 550 and 214 ms, and the rest 34 ms. The roster spreads by heartbeats, and votes that arrive before it are asked for again.

## Wrong guesses

- **"Any set's weak quorum will do."** A node that has lost its disk knows of no settled handover, so it begins with every set that the network has ever had. If four founders have grown to sixty, two hostile founders are well
  within the bound, and were a weak quorum of the first set. They could have told that node of any commit, and of the end of any handover. The model has its liars in every set, so it could not see this; it came up when the simulator's limit on liars had to be written for changing voters.
- **"A clean stop that most peers vouch for is proof too."** It was built so (ec6600e4), to spare planned reboots. A tester restored two of four voters from cold backups, beside a third that had slept. They vouched for each other,
  and committed a second history, with no liar and no waiver: `Electorate.ColdBackupsCommitNoSecondHistory`. That shortcut had not been put into the model.
- **"A start that has not stored its state yet cannot be trusted."** Then a crash in the first milliseconds would cost a disk its proof. The mark now carries the lowest standing that is not stored yet.
- **"The mark proves the disk."** It proved the origin log. Replicas can go back by themselves, so it now also has the sum of the heights that were voted for.
- **"A new member's stream starts like any other."** Nobody would be current on it, so every joining would have needed every voter. Answers now count only between nodes that know the same streams, and a new stream inherits the best standing.
- The new messages moved one test by milliseconds, and it failed: a stream that its holder kept answering with "busy" starved the repair of another. That bug was older, and is mended.

## The model

[`catch_up.pml`](../model/catch_up.pml) has the rules as built, with the departures above. Two larger cases are too slow for every change, and were run once: three voters that become two, with two lost disks (8.9 million states),
and four voters with two lost disks (3.7 million). Both are safe. The second was run *without* the rule that a start cancels its voter's answers. With one place and no epochs of blocks, the model does not need that rule. The code keeps it.

## The simulator

Its storms now change the voters while disks are lost, and let all but one of a committing quorum forget. Its liars answer that they are current and hold nothing. Two new rules judge that.
Of the new planted bugs, `current-before-fetching` broke 3 of the first 8 seeds, and `no-handover` 2 of the first 68. `wiped-but-intact` broke none of 200, which is why the forgetting quorum was added. It then broke 2 of 400.

The new seeds found one older wrong answer. If the governors closed a stream on another branch, or before a commit that a restart had made the node forget, a committed reader was told `OTHER_HISTORY`, which means "take it back". It is now told `FORKED`.
They also showed that commits under a void roster are not handed over. That stays until rosters are committed.
Seeds 1 to 1,100 then broke no rule of commits. Three broke rules of the keepers.

## What is left

- A node on the losing branch of a fork stays there, and cannot read a cut (~~KnownIssueOfALosingBranch.…~~). To move it, it must first be able to keep the blocks that it leaves: they may be the only copy of batches that had receipts.
- A start's epoch is not yet that of its blocks, and a promise does not yet stop votes for an older one. Both need the epoch block. Until then a chain covers another only by containing it.
- A voter that gives up a damaged end, or void blocks, stays current on that stream.
- Availability fell where safety demanded it. Two lost disks and one absent voter among four commit nothing until that voter is back or removed.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
