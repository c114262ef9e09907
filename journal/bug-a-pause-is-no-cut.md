# A test took a pause for a cut

CI found it, and refused a230ca99: `EveryMethod.test_cut_off` got a cut and a proof from a node that should have missed their batch.

The answers were true. The test stopped the node with SIGSTOP, and waited until its peers no longer called it live. They may send it a batch all the same, which then waits in its socket. On a loaded machine the node had that batch in three runs of eight.

The test now runs in a network of its own, and drops every datagram to and from the node. Its probes and assertions are the same. It also waits until a peer has the node's own batch before it takes the node away, which it had left to chance.
