# B75: status blamed other members for the node's own consumer

**Found by** an outside test of the disks.

**How it showed.** A node's own consumer held its log back. Its status named a member that had released everything, for good.

**Cause.** It asked again only those who had released less than itself, but named all who had last said less than the proposal.

**Fix.** It asks again all whom it would name.

**Test.** `Watermarks.CeaseToNameAMemberWhoseConsumerHasGoneOn`.

**Cost.** A keeper whose own consumer lags goes on asking those whose consumers lag too.
