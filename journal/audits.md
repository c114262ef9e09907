# What the audits found

[A black-box audit](../tests/audit) was written from the documents alone, with no sight of the code. It loads real nodes
unevenly, at times beyond what they admit, injects faults, and checks what the clients saw against
[a numbered list](../tests/audit/promises.md). `make audit` repeats it. A run on one machine has 5 to 8 members and some 155 faults,
and took about twenty minutes until floors were added. Promises 27 and 31 to 34 are checked since `0254a3c`, 38 since `65e1863`, and 24 and 40 to 50 since seed 205.

| commit | where | batches | outcome |
| --- | --- | --- | --- |
| `8ce6044` | seed 1 | 102,658 | all kept |
| | seed 2 | 121,559 | **9 and 10 broken** |
| `8e11ffe` | seed 3 | 67,586 | **10 broken**, and the run ended there |
| | seed 4 | 38,838 | all kept |
| `a30d9b4` | seed 2 | 44,247 | **9 broken**, not yet fixed there |
| `4509cc6` | seed 3 | 92,417 | all kept |
| | the short run of `make test` | 13,750 | **10 broken** |
| | six separate machines | 100,963 | 1 to 20 kept |
| `34e5995` | seed 1 | 63,167 | all kept |
| `4bb8a34` | the short run | | all kept |
| | seed 2 | 86,000 | all kept |
| | seed 3 | 17,016 | **10 broken**, and the run ended there |
| `0254a3c` | seed 1 | 68,087 | all kept |
| | seed 2 | 85,221 | all kept |
| | seed 3 | 98,535 | all kept |
| | seed 4 | 60,163 | all kept |
| `65e1863` | seed 1 | 119,161 | all kept |
| | seed 2 | 139,210 | all kept |
| | seed 3 | 173,482 | all kept |
| | seed 4 | 95,670 | all kept |
| | separate machines: faults, then roster changes | 279,970 | 1 to 21 and 31 kept; the roster changes were **spoilt**, and 32 reported broken |
| | separate machines: the roster changes again | 137,371 | all kept; 6, 11 and 18 not tried |
| `6b1bea9` | seed 101 | 145,320 | all kept |
| | seed 102 | 169,637 | all kept |
| | seed 103 | 202,547 | all kept |
| | seed 104 | 111,389 | all kept |
| | separate machines: faults | 133,954 | all kept; 27 and 32 to 34 not tried |
| | separate machines: roster changes | 175,306 | all kept; 6, 11 and 18 not tried |
| `ae3f8e2` | seed 201 | 150,668 | **5 broken**, on a starved machine |
| | seed 202 | 217,369 | **5 broken**, likewise |
| | seed 205 | 330,004 | **4 and 46 broken**, and 5 likewise |
| `d24d293` | seed 211 | 528,030 | **34 and 42 broken** |
| | seed 212 | 299,553 | **42 broken** |
| | seed 213 | 363,222 | **34 broken** |
| `0e38e80` | seed 214 | 437,750 | **34 and 42 broken** |
| | the short run | 16,570 | **19 and 42 broken** |
| | the planned removal and the expulsions alone | 42,644 | **34 broken** |

Each run was made once. Seeds 211 to 214 were new, ran on a busy machine, and each tried all 39 promises. None of these runs
was on separate machines. The checks of 34 and 42 have since been corrected, with a second reader (`29950b8`, `78303ab`). Judged again by those,
the records of all four seeds keep every promise. What the latest reports mean:

- **4** was the product's fault. A removed member that was still starting refused the retry of a saved batch. Fixed in `897b5c1`.
- **46** was too. A node said `serving` while it lacked batches that it had delivered, when their origin was starting or nothing came
  through its narrow downlink. Fixed in `8a41f45`. `Fetch` was never wrong.
- **5**: attempts went unanswered for over 45 s. All began in the same 80 s, in which the clients of three separate audits
  themselves stood still for up to 19 s at a time. So the record cannot show whether the nodes answered.
- **42**: once in each of these runs, an unused number was saved in the gap just below its producer's 256th run. `submission.proto` allows that,
  since only 255 gaps lie above it. The check followed the guarantees, which then said "below the 256 highest runs".
- **34**: an expelled member that was cut off, and had not been told, trimmed its own log after the retention. Every member kept the stream.
  The check judged that node as if it had had the roster.
- **19**: the audit's last reader began again after a trim, and stopped too soon. The node had served those streams to their ends just before. Mended in `01cb292`.

Thirteen short trials were made while the new episodes were written. Two found 46 broken, and one 4. Four failed through the audit's own mistakes: a
connection that it dropped, a wrong producer's id, and a first version of 42.

The four seeds at `6b1bea9` each tried all 27 promises of that time, and the two runs on separate machines tried them all between them.
Before `65e1863`, three short trials of the new episodes found nothing in the product. The first reported 31 as broken, because the audit sent an
unsigned batch and took the answer for a denied role. It now signs that batch.

The separate machines were virtual: six members and two guests in three regions, with their clients on seven more. Round trips were 90, 150 and 240 ms,
and a node could send 20 Mbit/s to each other region. They had real power losses, also of all six at once, pauses, whole and one-way partitions,
a rewound disk, wiped disks, a destroyed and replaced machine, and a clock step of two days and back. Progress was due within 30 to 93 s there.
At `6b1bea9` the faults and the roster changes had a network each, at the same time. The destroyed machine took the record of its node's
memory and exits with it. (The run at `4509cc6` had 40 ms and 40 Mbit/s, and no guests.)

**The spoilt run.** The audit's certificate did not name the hosts, so no order of the operator's reached a node, and the guests' clients never
started. Rosters arrived only as files. The checker reported 32 because a guest's stream was empty, and the clients could finish only after
that dead guest was removed by hand. With the certificate mended, the same changes and faults were played on a new network.

Over all runs:

| promises | outcome |
| --- | --- |
| 1, 3, 4, 7: receipts, retries and refusals are true | Kept, apart from 4 at a removed member, as above. Up to 1,759 batches a run had receipts and went with a destroyed disk, as *saved is one disk* allows. |
| 2, 12, 13: one history, in order, nothing forged or damaged | Kept in every run. |
| 5, 6: overload is refused with a hint; no saving without a majority | Kept, apart from 5 on the starved machine. |
| 8: held by a majority | Kept in every run. |
| 9: delivered to all | Broken twice: just after a restart, `Fetch` said `NOT_FOUND` of the node's own batch. Fixed in `e4f2c6d`. |
| 10: progress during faults | Broken three times with a member that had one link left. It fell behind without slowing the origins (fixed in `f7d1bf6`); once the whole network then stayed slow after healing; and its own stream did not spread beyond its one peer (fixed in `ca52ffb`). Broken once more when a 16 MiB batch that was saved during a storm of restarts held up its stream for 146 s, most of them on a healed network. `606ace1` was not enough: the simulator reproduced such stalls under load, and `80fe879` fixed [four causes](huge-batches.md). |
| 11, 14: a dead origin's stream evens out; in the end all have everything | Kept in every run. |
| 15, 16, 17: true errors, kept commits, no early trim | Kept in every run. |
| 18, 19: recovery waits for all; damage is mended | Kept, apart from the one report above. |
| 20: bad input | Kept in every run. |
| 21: no crash, bounded memory | Kept, with a peak of 146 MB; at `d24d293` 132 MB. |
| 27: rosters spread; members and keys change without downtime | Kept. A key was rotated and retired, and wiped nodes then recovered. |
| 31: roles | Kept. |
| 32, 33, 34: a removed member's stream reaches new and wiped nodes, ends where it is closed, and stays until it is trimmed | Kept, apart from the spoilt run and the reports of 34 above. |
| 38: no honest member is called suspect | Kept. |
| 24, 41: a fork, a trimmed position and a foreign one are reported in the subscription, and other streams go on | Kept. |
| 40: each replica keeps the roster's retention by itself | Kept, with honest origins. |
| 42: `overtaken` | Never said falsely. It begins one gap later than the check expected, as above. |
| 43, 49, 50: forged rosters are refused, a revocation lasts, a conflict is loud and can be settled | Kept. |
| 44, 45: a planned removal loses nothing; an expelled member stops, and lists what is lost | Kept. |
| 46: "cannot say yet" | Broken in status at `ae3f8e2`, and kept since `8a41f45`. |
| 47, 48: a receiver below the floor is absent; a slow disk is named | Kept. |
| reused segments; trimming on full disks; a 16 MiB batch in a storm | No promise was broken. At `6b1bea9`, sixteen power losses were aimed at an origin log that was writing over an old segment. |
| 22, 23, 25, 26, 28 to 30, 35 to 37, 39, 51 to 56: speed, hostile members, stolen keys, failed syncs, more than 96 members, and the tools | Not audited. Clock steps were tried only on separate machines. |

On separate machines at `65e1863`, status called honest members suspect, for `withheld_chunks` and `overstates_capacity`. The links there were narrowed
for each region apart, and overloaded at times. Those signs prove nothing, so status now calls such a member
[strained](../docs/monitoring.md), and only for a minute.

Progress is given two minutes, which is generous: the same 16 MiB batch took about 100 s at `4509cc6`, and passed. The longest wait on one machine at `65e1863`
was 60 s, with that batch on its way and a member that had one link left. At `6b1bea9`, with other seeds, it was 22 s, and at `d24d293` 43 s.
To see that the audit can fail, its disks were once made to ignore the origin log's last
syncs: it reported 1, 2, 10, 14, 15 and 19 as broken. Repeated after the disks had learned of renamings and holes, it reported all of those but 10.

## After floors and revocations

Promises 57 to 61 are checked since `a904e5a`. These runs played a few episodes each (`--only`), side by side on one busy machine, and each was made once.
"All episodes" means all of them between the seeds named.

| commit | seeds | episodes | batches | outcome |
| --- | --- | --- | --- | --- |
| `e3ab6ad` | 301 to 312 | all the older ones | 393,274 | **40 broken** at 301 and 305; the rest kept |
| | 321 | `sign_a_floor` | | **ended by the audit's mistake**: it did not ask again when `roster floor` said so |
| | 322 to 326, 331 | the new ones | 299,277 | **40 broken** at 325, **15 and 41** at 326; the rest kept |
| | 341, 342 | `wipe_after_a_revocation` and `ratify_late_batches`, both shortened | 60,402 | all kept |
| `a904e5a` | 351 to 356 | among 2 to 4 members: all but one wiped, a lost consumer, a join, a retired key, a revocation | 97,653 | all kept |
| `e9f1d03` | 401, 402, 404 | a revocation, a lost consumer, all but one wiped, a replaced proposal | 88,048 | all kept |
| | 403 | `ratify_late_batches` | | **stalled, and stopped by hand**: the log's wording had changed, so the episode never ratified. Mended in `f464e96` |
| `fad7328` | 501 to 518 | all episodes | 622,405 | all 44 promises tried and kept; peak memory 137 MB |
| `619b08e` | 601, 602, 604 | the three with a revocation | 79,096 | all kept |

The four reports were the checks' fault. Judged again by the corrected checks, those records keep every promise.

- **40**: members that had been down trimmed after less than a retention of their own running time. All were in their first retention since the founding, which the guarantees
  except. The check knew only the exception for a recovery. It now also excuses what a node trims in that first retention; 17 still judges those trims by the clock.
- **15 and 41**: readers got `INVALID` for a stream that waited for the governors to ratify it, as the guarantees allow. That is now accepted for that stream in that span alone.

At seed 326, doing as the log said took 26 rosters, one for each late block. The log now points to the origin's last height, and at seed 602 one roster did.
At seed 503 the revoked producer happened to save nothing while its node was cut off, so nothing needed ratifying.

Not tried: hostile members and stolen keys, and so that a revocation binds a thief; a governors' floor that gives data up; separate machines; and the rest of
[what is not checked](../tests/audit/promises.md#not-checked-here).

A second reader has since read the corrected checks and episodes, and accepts them, with these gaps. Check 40 counts its window from the first commit, not from the node's start. Checks 15 and 41
allow `KIND_INVALID` until everybody has caught up, not only until the ratification. `sign_a_floor` asks again after any refusal, and only prints when it gives up.

## After the tables for known keys

The last two of those gaps are closed: `INVALID` is allowed at a node only until the stream goes on there (the slow reader keeps the wider span), and a step of an operator's that
never succeeds breaks 27. At seed 701 the revoked producer again saved nothing late, so that episode now cuts the origin off until it has.

| commit | seeds | episodes | batches | outcome |
| --- | --- | --- | --- | --- |
| `a61727e`, `287c9ca` | 701 to 708, 711 to 717 | about half | 367,714 | all kept |
| `0b4fcd9` | 801 to 818 | all | 561,202 | all 44 promises tried; **10 broken** at 802, and **40** at 801; the rest kept; peak memory 156 MB |

- **10 is open.** A 16 MiB batch was saved just before a storm of restarts, among seven members. It reached the others 147 s after the healing, when the load had
  stopped; 120 are allowed. Its origin went on saving meanwhile, and nothing was lost. The machine's load average was about 100, on 32 cores. To look for the cause, the same
  seed was played six more times, on a machine that was nearly as busy: 73, 49 and 56 s as it is, and 10, 50 and 46 s without `4ac4e5b`. That neither blames nor clears that commit.
- **40** came from an attempt to close the first gap, by counting from the moment at which each node was ready. A node that had crashed twice followed a floor after 15.2 to 16.0 s of running,
  by the audit's clock, with a retention of 15. A crash loses the uptime that was not yet stored, which the record cannot show. The attempt was withdrawn, so the check and its gap are as before, and
  by that check the record keeps 40. It keeps 17 by either.

The round was repeated once at `fd1f1a3`, with the same seeds and episodes (nine runs shuffled them into another order), but all 18 at once: the load average rose to 400, on 32 cores.
The 17 runs that finished delivered 487,412 batches and tried 42 promises; peak memory was 131 MB. **10 broke again at 802**: a stream stood still after the storm, and went on 133 s after the healing,
when the load had stopped. So `fd1f1a3` is not shown to cure it. **10 also broke at 803**, where member 0 showed no new receipt within 120 s, just after a guest was added. **38 broke at 811**: after
member 0 had been paused while another was wiped, four members called it suspect until the end. No cause is known, and all three are open. The other 40 promises were kept. 807 was unfinished, so 44 and 45
are untried; three of its waits for a removed guest had already run out their 120 s.
It ended without a verdict. The guest's node ran, but its client left no record at all.

All three breaks are open. In seed 803 the origin saved two batches, which nobody got, and then nothing for three minutes. In seed 811, by the code, a relay is charged with altering if it passes on
bytes of a history that their origin has lost, unless the receiver has just moved its place in that stream; a relay that was paused is later than that. Neither was traced.

### A second reading of the tests

| commit | change | verdict |
| --- | --- | --- |
| `474d3aa` | Former members are heard. | Accepted: the transport hears them too. |
| `d652446` | The chain follows the side on which an origin settles. | Accepted: only for a block that a restored log or an excused fork explains. |
| `dc026bf` | Who replays an accomplice's datagram is not truthful. | Looser, accepted: a hostile member could say the same itself (But 20). |
| `ece76ce`, `ee0026b` | Waivers expire, charges are counted, and a repaired signature is known. | Accepted. The first two are stricter; the third needs the origin's true signature. |
| `1bd3091` | A removed node counts itself; a node that cannot start is waited for. | Accepted: the first is looser only for a node that saves no more. |
| `c06033b` | A floor that came after its holder's answer is excused. | Too wide, since it counted from the origin's start. Accepted as narrowed in `2f45742`. |
| `2f45742`, `5b75d97` | More ways in which a witness or holder is blind; the operator moves a ruined backup aside. | Accepted. An unsynced copy behind damage stays unsure even once it is synced, which is wider than needed. |
| `2be4f38` | A test wanted a current disk to wait after its key was retired. | Accepted: an old disk must still wait, and that is tested. |
| `306ef52` | A stuck client is tested at the API, not in the engine. | Accepted: the new test hangs if either call loses its patience. |
| `f6c35e1` | A muted node's budget is pinned at its whole link. | Accepted: the rule changed, and the pin is as exact. |
| `6738b15` | The lab's disk passes over other file systems. | Accepted: every folder of a disk that is to be harmed or slowed is still followed. |

Reading custody's changes found that a restarted origin never renewed an idle floor (fixed in `2c5afc9`), and that a stolen retired key can make a recovering origin drop its log, which But 21 now says.

The [tables for known keys](known-keys.md) agreed with libsodium 1.0.18 on 3,040,000 signatures, among them keys and `R` with parts of small order, `R` that is not canonical, and `s` at and beyond the order.
So did 1,368,000 multiplications by zero, even, sparse and maximal factors, and a million field operations with limbs up to 2^54 agreed with Python's integers. Eight threads that overfilled the cache drew nothing from ThreadSanitizer.

## The order, standbys and two releases

The audit now has promises 76 to 80, `--ordered` and `--previous`. It ran in sixteen parts, four at a time, at a load of 100 to 200. That was on 90363f82 and 1f9660f5 before their last rebase, so **not on the final code of 0.6.0**, and on the order as of 92be697e.

| parts, of seed 912 with five members | how | outcome |
| --- | --- | --- |
| 1, 6, 7, and 4 of seed 913 | plain | No promise was broken. In part 6 the crowd's client hung after its last call, and was killed. |
| 2, 3 | beside 0.5.0, and then upgraded | None was broken. |
| 8 to 13, 15, 16 | with the order | None was broken. |
| 14 | | Not run. |
| 5 | beside 0.5.0 | Not judged: our copy of the audit lacked a document that it reads. |

No two orders ever differed. But after seven of eight disks were wiped (`--seed 911 --ordered --only wipe_all_but_one`), commits went on and the order did not: no weak quorum had a cut to vouch for.
Members that lie on the wire were [played later](outside-record.md).
