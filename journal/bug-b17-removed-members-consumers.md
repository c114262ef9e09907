# B17: a removed member's consumers waited for good

**Found by** an outside test of the operator's commands.

**How it showed.** At a removed member no commit was confirmed. After a restart, a reader that named a consumer got no answer.

**Cause.** Both waited for the voters, who do not answer a former member.

**Fix.** There the node's own disk confirms a change. A start trusts the positions only if the disk is proven intact. Otherwise it doubts them, as after a lost disk, and also every name that it does not know. The reader then gets `FAILED_PRECONDITION`, and brings its position.

**Tests.** `ARemovedMembersConsumer.…`.

**Cost.** After each reboot of a removed member, its consumers must commit once before they resume by name. `(lost)` is listed among them.
