# Commit points and certificates inside the node

## The problem

Votes are datagrams. They are lost, they come before their blocks, and a node that restarts or lags has none that it can check. Yet an idle network must send none,
and the recovery that exists can still declare a block void.

## Getting on without the votes

| option | |
| --- | --- |
| every heartbeat repeats every vote | 300 bytes a heartbeat among sixty, and 5 kB among a thousand, for ever. It does not help a node that lags |
| heartbeats acknowledge votes | silent when idle, but state for each pair, and again no help for a node that lags |
| a lagging node collects a signed certificate | all signers must agree on all its tips, so one stuck stream holds up the rest |
| **a node asks about blocks that it does not see commit** | silent when idle, and it need not know what went wrong |

The answer is a vote, or the voter's word that the block is committed, under the same MAC. A weak quorum of those is as good as a certificate to the node itself, and costs no signature.
It is also counted stream by stream. So signatures are made only for clients.

Such a word must count as a vote too. Otherwise four voters with one down stall: one says "committed", two vote, and neither threshold is reached.

## Certificates

A round for each client would cost twenty signatures and twenty checks each. Rounds are shared instead: `Commits.ManyClientsShareTheVotersSignatures` serves 4,000 calls with at most six requests.
A request names heights, and not hashes, so a cut of a thousand streams takes three or four messages, and not forty.

An old batch is certified at its own block, since the proof from there to the present tip could be a day of blocks.

## What we got wrong

- **The stored commit point could be ahead of the disk**, as an anchor against which later blocks were checked. Two of 300 seeds then halted an origin whose every copy was lost, and which had rightly begun anew.
  There was nothing left to keep. The point is now what is both committed and synced, and is forgotten with its block.
- **A sync is reported after its write.** They run on different threads. A vote for a block that the node did not know yet was dropped, and nothing repeated it. The new oracle found that in 38 of 300 seeds.
- **No cut while the node is catching up.** One damaged or withheld stream keeps that true, so 8 of 1,000 seeds never gave a cut. A cut is now refused only just after a start.
- **Void blocks and commits would never meet.** Among three members two disks are a quorum, so every test that lost a block with two disks had lost a committed one. Those tests now withhold the votes,
  and others check the halt.
- **In the model, votes of different epochs seemed to add up safely.** Raft's figure 8 takes four epochs here, and the tree had three.
