# After a failover, `archive` stays at the replaced node

**Found by** a tester of failovers. The first node paused, the standby took over, and a relay was pointed at it. The first then resumed as `replaced`. `archive` copied nothing more, and its consumer at the second site held every stream.

**Cause.** A replaced node makes only subscribers and streaming producers connect again. `archive` is neither, and nor is a ledger that only reads cuts.

It is open. No fix was tried, and no test shows it. The node could also dismiss a connection when it refuses a cut or a commit.
