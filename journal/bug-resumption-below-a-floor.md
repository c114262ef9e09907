# A resumption left a stream out for good

**Found by** CI: `test_the_governors_resume_it_when_all_have_lost_them` hung once. With deadlines it failed now and then, and all nodes said that they lacked blocks of one member.

**Cause.** A node with a new disk is ready to save long before it has fetched the other streams. It offered a resumption as soon as it lacked one stream's blocks, with height zero for a stream whose floor it did not know yet.
The voters committed that. No node could ever give the rule that stream's first blocks.

**Fix.** A node offers a resumption, and advises one, only a lease after it has first caught up with every stream. The cut also covers each floor that it knows. A voter refuses a resumption that lies below the beginning of one of its copies.
No floor can rise past the drafted cut afterwards without a later cut, and a voter that has one objects.

**Tests.** `OrderThatIsTrimmed.OffersNoResumptionThatLeavesAStreamOut` and `OrderThatIsTrimmed.RefusesAResumptionAtBlocksThatAreTrimmed`.

**Cost.** After a start, `resume-order` is refused for a lease longer.
