# B207: one standby makes one reboot stop all commits

**Found by** outside tests of 0.6.0. It is not fixed, since no way of counting the answers can fix it safely.

**How it shows.** Of four members, m0 has two addresses and m3 is dead. m2 reboots, and is back after 15 s. Nothing commits until its operator runs `declare-current`.

**Cause.** m2 needs two voters that can vouch for their disks. m1 can. m0 counts only among a whole quorum of intact voters, since [its other node may have taken over](bug-standbys-across-a-split.md).

## Why m0 must not count

Take another story. The network splits, with m0's first node and m1 on one side. On the other, m0's second node takes over, and commits a batch with m2 and m3. Then m2 is restored from a backup, and comes back on the first side.

m0, m1 and m2 hear and hold the same in both stories: m3 is silent, m2 was silent for 15 s, and it has no mark. So a rule that lets them go on in the first lets them replace a committed batch in the second.
Two quorums of four share two voters, and here one of them has two nodes and the other has forgotten.

| option | why not |
| --- | --- |
| Count m0 if it is current | We tried it. The first story then needs no operator, and in the second m1 reads another batch in the place of a committed one. |
| Let a second node take over only if every other voter agrees | m1 would then know. But a failover would no longer bear one absent voter. |
| Let the first node ask the second | That helps only while the second runs, is in reach and has its own mark, and it is a new protocol between sites. It was not built. |

The guarantees said that this takes two reboots, and now name the case.

**Tests.** `KnownIssueOfOneStandby.LetsARebootBesideADeadMemberPassWithoutAnOperator` has the first story, and `OneStandby.MayHaveCommittedWithTheSilentMembersSoTheOthersDoNotGoOn` the second.
