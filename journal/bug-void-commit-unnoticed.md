# A node kept a void commit, and said nothing

**Found by** the fault simulator's seed 1864, once [a backlog came sooner](bug-crawling-backlog.md). It lies far beyond the bound: among four, one voter had lied, one was rewound, and two lost their replicas.

**How it showed.** The origin began an epoch below a block that one voter had committed. That voter did not halt. The two with empty replicas waited for its longer copy, so the start never committed, and no log named a cause.

**Cause.** It halted only once a weak quorum had *committed* another block, which needed its own vote. It got the epoch's proof again and again, could not drop a committed block, and dropped the proof.

**Fix.** It halts once a quorum of the voters has shown such a proof, after its commit point has stood for a lease. One proof is not enough: a later epoch may have taken those blocks up again. That argument is not modelled.
The simulator's operator now heeds this alarm also at a member that has stopped lying.

**Test.** That seed, which fails without either change. It has no test of its own, so another timing may stop showing it.

**A wrong guess.** We first had nodes ask about a copy that is all committed. The seed passed, but only because the storm then went otherwise: switched on after the storm, it changed nothing.
