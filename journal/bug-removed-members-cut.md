# A removed member's cut went back

**Found by** the fault simulator, with seeds 103 and 1956 of 1291d88e, the change that let voters sign for a removed member.

**How it showed.** A removed member gave a cut without a stream that its cut before had had. Its disk had once been full, but had room again.

**Cause.** A full node settles for the tips that the voters still remember, so that its ledger can read on and make room. It counts as full until its next write succeeds, and a removed member gets nothing more to write.

**Fix.** A removed member never settles for a shorter cut.

**Cost.** It gets none once the voters have forgotten its tips, as any other removed member.

**Test.** `Commits.NoCutGoesBackAtARemovedMemberWhoseDiskWasOnceFull`.

## What is left

Fresh seeds of b5f7ec21 show more such answers. The causes are read from their traces, and no fix was tried.

- A removed member cannot catch up, so after its disk has gone back its cut does too: seed 1003279.
- If its own stream was ended before a commit, its cut leaves that stream out: seeds 1000033, 1000843 and 1101439. In seed 1005395 it gave a certificate that reaches beyond that end, which the check refuses.
- A suspended member with a full disk left a stream out of its cut: seed 1101425.

We kept the removed members' cuts, since without them [every leaver's archive fails `verify`](bug-leavers-archive-unproven.md).
