# B90: between two members, a suspension freed nothing

**Found by** an outside test of absences and full disks.

**How it showed.** The member whose ledger had stopped was suspended, and the other still trimmed nothing.

**Cause.** A floor takes two voters' signatures, and a voter signed only what its own consumers had passed.

**Fix.** A suspended voter signs what is committed and past the retention. It still keeps its own copy for its consumers.

**What is left.** With no quorum up, nothing commits, and what is not committed is never trimmed, whoever is suspended.

**Test.** `ASuspension.FreesRoomBetweenTwoMembersButErasesNothingUnread`.
