# B54: after a commit, C++ confirmed every other level

An outside test of the clients found it. It said "delivered to all" beside a dead member.

**Cause.** `Producer::await` compared the numbers of `Level`, and that of the commit is the highest.

**Fix.** It was already mended when producers began to keep batches until their commit. The commit is tracked apart, and only "all" stands in for "majority".

**Cost.** None.

**Test.** `Client.DoesNotTakeACommitForDeliveryToAll`.
