# Health without time-outs

**The problem.** A node called itself healthy without batches that live members held. Five of eight members held a batch, its producer was revoked, three holders stopped, and the three that lacked it started.
`status --wait` succeeded there, and the batch was never delivered. Nobody had waived anything or lost a disk.

[Each earlier fix](bug-healthy-too-soon.md) had kept one assumption: what a few members say they hold, and do not supply for two leases, is a lie. It was wrong in all of these, each of which now has a test.

| case | why the node was healthy |
| --- | --- |
| a revoked producer's block, with too few voters to vouch for it | the stream stood still, so its holders timed out |
| a holder whose bytes do not get through | the same |
| the next block is damaged at its few holders | holdings ended at the first damage, and the search for damage drew peers by lot |
| a halt is lifted | the roll call had closed for good |
| a running node is cut off, or falls behind | health looked only at what was saved before its start |

**Options.**

| option | false answers | what one hostile member can do |
| --- | --- | --- |
| time a few holders out, as before | all of the above | delay health by two leases |
| believe any one member, always | none | make every node unhealthy at once, with one word |
| go by a weak quorum, always | whenever under a third hold more: up to 19 of 60 | nothing |
| **any one member after a start, and two later** | a running node lacks what only one member in touch has | keep a node that starts `stalled`, until it is waived or removed |

A batch that only its origin has is read by no ledger, so the last option's gap needs a second holder that has since gone, and a first that supplies nothing.

Whether a node can save has its own answer, `/readyz/submission`, beside gRPC's `Submission` service. No single member can change that one, so it is the one for a load balancer.
Time now only chooses between the words `catching_up` and `stalled`. The roll call lost its three timers, both sets of closed streams, and its tests of whether a stream is arriving.
It asks again in every lease, for holdings that include damage.

`serving` was false in one more way. While a majority fetched a block for over a lease, the origin refused every batch and said `serving`. The state and the door each had a rule.
Now the door follows the state, which is `network_busy` then.

**What it costs.** A running node asks the voters once in a lease, and only about streams that lag by a lease or have stopped. A waiver no longer helps where a weak quorum has the next block damaged: that takes a floor.

**Wrong guesses.** We meant to compare a running node with each origin's `saved`, but notes carry that only in reply to a start. The multicast's known end serves as the sign instead.
At first one member's damaged tail counted too. Then a dead origin and one lost segment kept every node that started `stalled`, for a batch that nobody could supply. Damage now takes two witnesses.
We also expected an origin that never says how much it has saved to stop mattering. It does not answer the roll call either, so it still takes a waiver.

**Tests.** `Readiness.…`, `Obstruction.…`, `DamageAtAFew.…`, `AWipedNode.…`, ~~LostBlock.LeavesAMemberUnreadyAfterItsHaltUntilItHasCaughtUp~~, `AnOrigin.…`.

The tests that are struck out were replaced or removed with [one kind of start](one-kind-of-start.md).
