# After a failover, `archive` stayed at the replaced node

**Found by** a tester of failovers. The first node paused, the standby took over, and a relay was pointed at it. The first then resumed as `replaced`. `archive` copied nothing more, and its consumer at the second site held every stream.

**Cause.** A replaced node made only subscribers and streaming producers connect again. `archive` is neither, and nor is a ledger that only reads cuts.

**Fix.** The rule now goes by role, not by method. At a node that stands by, any call of a reader or submitter is the last on a connection that is over five seconds old. The call is still answered. Operators and monitors keep their connections, since they mean that very node.
To dismiss only on a refused cut or commit would have missed `Fetch`, `HoldsCut`, `Submit` and the next new method. The fix is in the node, so it serves released clients too.

**Cost.** A lock for each such call, and one look at the node's state in five seconds while they come.

**Test.** `test_running_clients_leave_the_replaced_node`.
