# B88: all voters held a batch, and nobody committed it

**Found by** an outside test of absences and full disks.

**How it showed.** Two of five returned with less room than they had missed. Nothing committed, so nothing was trimmed.

**Cause.** After a start, a voter voted only once it held all that the others had named.

**Fix.** An intact voter has forgotten no vote and no promise. It votes for what it holds once the voters have answered its start, just as one that lags without a restart.
That is not so during a handover, or for a member with several addresses.

**What is left.** A voter that has rebooted is not known to be intact. Beside full disks it still waits, until its operator runs `declare-current`.

**Test.** `TwoVotersWithoutRoom.VoteForWhatTheyHoldOfTheirBacklog`.
