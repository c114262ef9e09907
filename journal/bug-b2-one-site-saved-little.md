# B2: one site saved little among the lab's faults

**Found by** CI. In `lab/short-faults.toml` one site saved 56 batches, where over 100 are due. At 141f985d every site had saved over 1,740, in each of 30 runs on a busy machine. So it looked like a new stall.

**How to show it.** Confine the lab to one core beside twelve busy loops, each started by `setsid`. A node then gets 0.04 of a core, of which it needs about 0.012 when idle.

| batches saved by the worst site, and by all | | | |
| --- | --- | --- | --- |
| 141f985d | 341; 2,489 | 36; 1,945 | |
| b7ec1889, at the same times | 91; 2,018 | 92; 1,747 | |
| b7ec1889, later | 75; 1,033 | 81; 2,363 | 143; 1,725 |
| with the fixes below, at the same times | 186; 2,811 | 140; 2,329 | 100; 2,007 |

The machine was overloaded besides, so these are rough. The release fails in the same way.
Unconfined, side by side at a load of 95, the worst site saved 1,782 both at 141f985d and with the fixes. Under ASan, before the fixes, it saved 1,164.

**Cause.** Mostly the shortage itself. The worst site is as a rule the one that is killed and then rolled back. In the run that we traced it was down, `starting` or `recovering` for 23 of the 27 scored seconds.
A start ends when a quorum has stored its epoch block, and so all of its stream before that. Starved holders [send little in a turn](bug-starved-repair.md#a-wait-for-a-core-was-taken-for-a-backlog), and answer *busy* to the rest.
So each start took ten seconds, and not two. Leases lapsed only for moments. The flow simulator collapses likewise with unlimited CPU and `--crowded 150`.

Two faults of logic made it worse.

1. [Copies that others had sent](bug-b121-flooded-and-starved.md) used up a node's requests. One site asked for nothing for two seconds, with gaps in every stream.
2. A host took the least wait of a datagram for its backlog. When few come, even the least is a wait for a core. It then cut its intake, so that fewer came. We saw intakes of 5 kB/s.

**Fix.** Both are mended. A host has no backlog of datagrams if one has arrived since it read the one before.

**Tests.** `AHost.AmongFewTakesInAllIfItCatchesUpInEveryTurnHoweverLate`, and those of B121.

**Cost.** No format changes.

**What is left** is the known issue "busy host". `Lab.FindsNoViolationUnderEveryKindOfEvent` counts batches in a fixed time, so it still fails where a node gets under about a twentieth of a core.
For a while it counted only what was saved after the faults; 9f3d75ef took that back, since it would hide a stall. `Lab.SavesAtEverySiteAfterEveryKindOfEvent` is that other form.
