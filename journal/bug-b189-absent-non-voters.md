# B189: absent members that do not vote stopped trimming

**Found by** outside tests of 0.6.0.

**How it showed.** Five of nine members were away and suspended, and all four voters were up. Nothing was trimmed, origins saved a thirtieth of what their links carry, `Seek` failed, and a wiped voter never caught up.

**Cause.** Two tests of "is this node cut off" counted a majority of all members: the one for a current roster, and the multicast's.

**Fix.** A quorum of the voters passes both as well. One of them would have helped to commit a newer roster, and a quorum that lies could commit anything at this node anyway.
A majority still passes, so nothing changes where all vote. Trimming still waits for every member that is neither suspended nor past the longest lag.

**Tests.** `AbsentNonVoters.…`.

**Cost.** None.
