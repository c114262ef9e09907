# A forgotten vote counted across the end of a handover

**Found by** the model. It has not been seen on nodes.

**How it showed.** The origin has signed two blocks. A voter votes for one during a handover, loses its disk, catches up under the roster before, and votes for the other.
A member that learned of the handover's end, but not of that start, then counted the forgotten vote among the new voters alone. Both blocks committed.

**Cause.** The end is learned from answers. One without hashes or a promise counted before its sender's crash vector was known.

**Fix.** During a handover, an answer that says anything of it waits for that crash vector too. Voters send theirs with every such answer.

**Tests.** `FourVoters.NobodyLearnsTheEndOfAHandoverBeforeTheStartsThatPrecededIt`, and `BUG_VOTES_OUTLIVE_A_HANDOVER` in `model/catch_up.cases`. With the rule that network is safe, in 49,764,563 states. That takes 17 minutes, so `make model` leaves it out.

With the rule, three networks of the model no longer find a fault if an intact voter votes before a quorum has answered it. That planted bug is taken out; the node still waits.

**Cost.** After a network's first change of voters, a small frame and its acknowledgement with each answer, about once in a lease.
